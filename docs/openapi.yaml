openapi: 3.0.3
info:
  title: Tidewatch
  version: "1"
  description: >-
    The HTTP API of one replica. api.md, beside this file, says what each call promises. A request with an unknown
    field is refused, and answers may gain fields. Where an answer is a stream, x-item is the shape of each line of
    JSON in it, or of each event's data. Every answer has the header Tidewatch-Session, which a client should send back. Go's profiler, under /debug/pprof/, is not described here.
servers:
  - url: "http://{address}"
    variables:
      address: {default: "127.0.0.1:7401", description: "What is in the file api-addr, in the replica's folder."}
security:
  - token: []

paths:
  /v1/execute:
    post:
      operationId: execute
      summary: Save statements as one operation, which may write 10,000 rows and 1 MiB. The answer comes after the fsync.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ExecuteRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Executed"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/query:
    post:
      operationId: query
      summary: Run a SELECT on one snapshot.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/QueryRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/subscribe:
    post:
      operationId: subscribe
      summary: Follow a SELECT's answer.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/QueryRequest"}}}
      responses:
        "200":
          description: A rows event, then change events. An error event ends it.
          content:
            text/event-stream:
              schema: {type: string}
              x-item: {$ref: "#/components/schemas/LiveEvent"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/changes:
    get:
      operationId: changes
      summary: Follow operations as they become visible, or their status changes.
      parameters:
        - {name: after, in: query, schema: {type: string, pattern: "^[0-9]+(-[0-9a-f]{16})?$"}, description: "A position or a bookmark. The default is now."}
      responses:
        "200":
          description: An open stream.
          headers:
            Tidewatch-Resume: {schema: {$ref: "#/components/schemas/Bookmark"}, description: Where the stream begins.}
          content:
            application/x-ndjson:
              schema: {type: string}
              x-item: {$ref: "#/components/schemas/Change"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/streams:
    post:
      operationId: openStream
      summary: Open one connection for any number of subscriptions.
      responses:
        "200":
          description: The stream's id, and then its subscriptions' events.
          content:
            application/x-ndjson:
              schema: {type: string}
              x-item: {$ref: "#/components/schemas/StreamLine"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/streams/{stream}:
    post:
      operationId: editStream
      summary: Open and close subscriptions on a stream.
      parameters:
        - {name: stream, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/StreamRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/grants:
    post:
      operationId: grant
      summary: Give roles to devices.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/GrantRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/settlements:
    post:
      operationId: settle
      summary: Apply or dismiss a conflict that tidewatch_conflicts lists.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SettleRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/top-ups:
    post:
      operationId: topUp
      summary: Give a device another allowance.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TopUpRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/names:
    get:
      operationId: named
      summary: Find the devices that bear a name.
      parameters:
        - {name: name, in: query, schema: {type: string}}
        - {name: keys, in: query, schema: {type: string}, description: "Instead of a name: keys, with commas between them."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Namesakes"}}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: rename
      summary: Give a device a name, or correct it.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RenameRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/invites/{ticket}:
    delete:
      operationId: voidTicket
      summary: Stop a ticket from letting in any more devices.
      parameters:
        - {name: ticket, in: path, required: true, schema: {$ref: "#/components/schemas/Prefix"}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/replacements:
    post:
      operationId: replace
      summary: Revoke a lost device, and issue a ticket for its successor.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReplaceRequest"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Replaced"}}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/invites:
    get:
      operationId: tickets
      summary: List the tickets that this device has issued, newest first.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Invites"}}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: invite
      summary: Issue a ticket with which devices can join.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/InviteRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Invitation"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/join:
    post:
      operationId: join
      summary: Redeem a ticket for this device.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/JoinRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Enrolment"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/acceptances:
    post:
      operationId: accept
      summary: Let this device use the grants that an operation has made for it.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AcceptRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/revocations:
    post:
      operationId: revoke
      summary: End a key's grants, and cancel what it did beyond a cut.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RevokeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/revocations/{op}:
    delete:
      operationId: withdraw
      summary: Withdraw a revocation.
      parameters:
        - {name: op, in: path, required: true, schema: {$ref: "#/components/schemas/Prefix"}}
        - {name: dry_run, in: query, schema: {type: boolean}}
        - {name: request_id, in: query, schema: {type: string}}
        - {name: after, in: query, schema: {type: array, items: {$ref: "#/components/schemas/Prefix"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/schema:
    get:
      operationId: schema
      summary: Read the schema's text.
      responses:
        "200": {$ref: "#/components/responses/SchemaText"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: migrate
      summary: Change the schema to this whole new text.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MigrateRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/catalog:
    get:
      operationId: catalog
      summary: Outline the schema's tables and roles.
      responses:
        "200": {$ref: "#/components/responses/Catalog"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/founders:
    post:
      operationId: changeFounders
      summary: Retire some founders, and add at least as many.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FoundersRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/proposals:
    post:
      operationId: propose
      summary: Draft an action that several founders must sign. It saves nothing.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProposeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Proposal"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/proposals/submit:
    post:
      operationId: submit
      summary: Save a proposal that enough founders have signed.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SubmitRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/ops/{op}:
    get:
      operationId: op
      summary: Say where an operation stands here.
      parameters:
        - {name: op, in: path, required: true, schema: {$ref: "#/components/schemas/Prefix"}}
        - {name: stale, in: query, schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Op"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/ops/{op}/explain:
    get:
      operationId: explain
      summary: Say what an operation did, and by whose authority.
      parameters:
        - {name: op, in: path, required: true, schema: {$ref: "#/components/schemas/Prefix"}}
        - {name: stale, in: query, schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Explanation"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/log:
    get:
      operationId: log
      summary: List operations, newest first.
      parameters:
        - {name: author, in: query, schema: {$ref: "#/components/schemas/Prefix"}}
        - {name: table, in: query, schema: {type: string}}
        - {name: row, in: query, schema: {type: string}, description: "A primary key, as a JSON list."}
        - {name: status, in: query, schema: {$ref: "#/components/schemas/OpStatus"}}
        - {name: before, in: query, schema: {type: integer, minimum: 0}, description: "The last page's next."}
        - {name: limit, in: query, schema: {type: integer, minimum: 0, maximum: 1000, default: 50}}
      responses:
        "200": {$ref: "#/components/responses/LogPage"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/history:
    get:
      operationId: history
      summary: List a row's writes, with those that lost or were cancelled.
      parameters:
        - {name: table, in: query, required: true, schema: {type: string}}
        - {name: row, in: query, required: true, schema: {type: string}, description: "A primary key, as a JSON list."}
      responses:
        "200": {$ref: "#/components/responses/History"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/holdings:
    get:
      operationId: holdings
      summary: Sum up what this replica has, for another's export.
      responses:
        "200": {$ref: "#/components/responses/Holdings"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/export:
    post:
      operationId: export
      summary: Get the operations that a replica with these holdings lacks.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/Holdings"}}}
      responses:
        "200":
          description: A file of operations.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Failure"}

  /v1/import:
    post:
      operationId: import
      summary: Check and save the operations in a file.
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: Progress, and then the result.
          content:
            application/x-ndjson:
              schema: {type: string}
              x-item: {$ref: "#/components/schemas/ImportLine"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/export/sqlite:
    post:
      operationId: exportSQLite
      summary: Get the tables as a plain SQLite database.
      responses:
        "200":
          description: The database's file.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Failure"}

  /v1/import/csv:
    post:
      operationId: importCSV
      summary: Insert the rows of a CSV file, if every one passes.
      parameters:
        - {name: table, in: query, required: true, schema: {type: string}}
        - {name: update, in: query, description: Update the rows whose keys the table has., schema: {type: boolean}}
        - {name: recount, in: query, description: "With update, take the file's counters for new counts.", schema: {type: boolean}}
        - {name: dry_run, in: query, schema: {type: boolean}}
      requestBody:
        required: true
        content: {text/csv: {schema: {type: string}}}
      responses:
        "200":
          description: Progress, and then the result.
          content:
            application/x-ndjson:
              schema: {type: string}
              x-item: {$ref: "#/components/schemas/CSVLine"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/verify:
    post:
      operationId: verify
      summary: Check the whole history again.
      responses:
        "200":
          description: Progress, and then the result.
          content:
            application/x-ndjson:
              schema: {type: string}
              x-item: {$ref: "#/components/schemas/VerifyLine"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/status:
    get:
      operationId: status
      summary: Describe the replica and its peers.
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/network:
    post:
      operationId: setNetwork
      summary: Leave the network or rejoin it, or say that the link is metered or the battery low.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              minProperties: 1
              properties: {paused: {type: boolean}, metered: {type: boolean}, battery_low: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/sync:
    post:
      operationId: checkSync
      summary: Ask whether the replica has what its peers had at some moment.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                since: {type: integer, description: "That of the last answer. Leave it out to begin."}
                peers: {type: array, items: {type: string}, description: "Addresses that have been added, and must be among the peers."}
      responses:
        "200":
          description: How far it has come.
          content:
            application/json:
              schema:
                type: object
                required: [since, done, awaited, unreached]
                properties:
                  since: {type: integer}
                  done: {type: boolean}
                  awaited: {$ref: "#/components/schemas/Hexes"}
                  unreached: {type: array, items: {type: string}}
                  unshared: {type: integer}
        default: {$ref: "#/components/responses/Failure"}

  /v1/accept-old-disk:
    post:
      operationId: acceptOldDisk
      summary: Go on from a restored or damaged folder, without the peers that it waits for.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/give-up-lost-work:
    post:
      operationId: giveUpLostWork
      summary: Forget the operations that the replica is known or said to lack.
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/peers:
    post:
      operationId: addPeer
      summary: Dial a peer, and keep redialling it.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PeerRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/peers/{key}:
    delete:
      operationId: dropPeer
      summary: Close the link to a peer, and forget it.
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Prefix"}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/values:
    post:
      operationId: putValue
      summary: Store an erasable value of up to 32 MiB.
      parameters:
        - {name: group, in: query, description: The group of the row that will name the value., schema: {type: string}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The value is on this device's disk.
          content:
            application/json:
              schema: {type: object, required: [handle], properties: {handle: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/values/{handle}:
    get:
      operationId: getValue
      summary: Get an erasable value, from a peer if need be.
      parameters:
        - {name: handle, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: The value's bytes.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Failure"}

  /v1/values/{handle}/info:
    get:
      operationId: valueInfo
      summary: Say how much of an erasable value is here.
      parameters:
        - {name: handle, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: How the value stands on this device.
          content:
            application/json:
              schema:
                type: object
                required: [size, received, sent, here, shared]
                properties:
                  size: {type: integer, format: int64}
                  received: {type: integer, format: int64}
                  sent: {type: integer, format: int64}
                  here: {type: boolean}
                  shared: {type: boolean, description: "False for this device's own value, until a peer has it."}
        default: {$ref: "#/components/responses/Failure"}

  /v1/values/{handle}/evict:
    post:
      operationId: evictValue
      summary: Free the room of a value that was fetched on demand.
      parameters:
        - {name: handle, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/values/release:
    post:
      operationId: releaseValues
      summary: Hand over and delete the copies that this device need not keep.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                to: {$ref: "#/components/schemas/Keepers"}
                abandon_values: {type: boolean, description: Give the values up without asking anybody.}
      responses:
        "200": {$ref: "#/components/responses/Released"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/hand-overs:
    post:
      operationId: askToHandOver
      summary: Have a revoked device that is linked hand over its values.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [key]
              properties:
                key: {$ref: "#/components/schemas/Prefix"}
                to: {$ref: "#/components/schemas/Keepers"}
      responses:
        "200":
          description: Whether the device may be wiped.
          content:
            application/json:
              schema:
                type: object
                required: [may_wipe]
                properties:
                  may_wipe: {type: boolean}
                  reason: {type: string, description: Why the device must not be wiped yet.}
        default: {$ref: "#/components/responses/Failure"}

  /v1/wipe:
    post:
      operationId: wipe
      summary: Hand over what only this device has, delete its folder and stop.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                to: {$ref: "#/components/schemas/Keepers"}
                abandon_values: {type: boolean, description: Give the values up without asking anybody.}
                abandon_writes: {type: boolean, description: Go ahead although the device may have writes that no peer has.}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/groups/{group}:
    delete:
      operationId: dropGroup
      summary: Delete this device's copy of a group that it no longer follows, and release its values.
      parameters:
        - {name: group, in: path, required: true, schema: {type: string}}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/Keepers"}}
        - {name: abandon_values, in: query, schema: {type: boolean}}
      responses:
        "200": {$ref: "#/components/responses/Released"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/logins:
    post:
      operationId: newLogin
      summary: Make a code that signs a browser in, once.
      requestBody:
        content: {application/json: {schema: {type: object, properties: {read_only: {type: boolean}}}}}
      responses:
        "200": {$ref: "#/components/responses/Login"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/logins/secret:
    post:
      operationId: pageSecret
      summary: Get the secret with which an open page signs in again after a restart.
      requestBody:
        content: {application/json: {schema: {type: object}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {type: object, required: [secret], properties: {secret: {type: string}}}}}
        default: {$ref: "#/components/responses/Failure"}

  /login:
    post:
      operationId: login
      summary: Trade a login code for the token.
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Login"}}}
      responses:
        "200": {$ref: "#/components/responses/Token"}
        default: {$ref: "#/components/responses/Failure"}

  /readyz:
    get:
      operationId: ready
      summary: Succeed if the replica answers reads and writes.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Ready"}
        default: {$ref: "#/components/responses/Failure"}

  /metrics:
    get:
      operationId: metrics
      summary: Report metrics in Prometheus's format.
      security: []
      responses:
        "200":
          description: The metrics.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Failure"}

  /console/:
    get:
      operationId: console
      summary: Load the web console.
      security: []
      responses:
        "200":
          description: The page. Its other files are beneath this path.
          content:
            text/html:
              schema: {type: string}
        default: {$ref: "#/components/responses/Failure"}

  /tidewatch.js:
    get:
      operationId: client
      summary: Load the JavaScript client, as a module.
      security: []
      responses:
        "200":
          description: The module.
          content:
            text/javascript:
              schema: {type: string}
        default: {$ref: "#/components/responses/Failure"}

  /:
    get:
      operationId: home
      summary: Load the app that is served beside the API, or go to the web console.
      security: []
      responses:
        "200": {description: The app's page.}
        "302": {description: To /console/.}
        default: {$ref: "#/components/responses/Failure"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "What is in the file api-token, in the replica's folder."}

  responses:
    Failure:
      description: A write that gets a 4xx or a 503 has saved nothing.
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
    Executed: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Executed"}}}}
    Rows: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Rows"}}}}
    Acted: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Acted"}}}}
    Invitation: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Invitation"}}}}
    Enrolment: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Enrolment"}}}}
    SchemaText: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SchemaText"}}}}
    Catalog: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Catalog"}}}}
    Proposal: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Proposal"}}}}
    Written: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}}
    Op: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Op"}}}}
    Explanation: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}}
    LogPage: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/LogPage"}}}}
    History: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}}
    Holdings: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Holdings"}}}}
    Status: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
    Released:
      description: How many copies of values were deleted, and how many had to be kept.
      content:
        application/json:
          schema:
            type: object
            required: [released, kept]
            properties:
              released: {type: integer}
              kept: {type: integer, description: The copies that no trusted keeper has confirmed.}
    Empty: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
    Login: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/NewLogin"}}}}
    Token: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
    Ready: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Ready"}}}}

  schemas:
    Hex: {type: string, pattern: "^[0-9a-f]{64}$", description: "A key, an id or a hash."}
    Hexes: {type: array, items: {$ref: "#/components/schemas/Hex"}}
    Keepers:
      description: The devices that are trusted to keep values, besides a founder who can act alone.
      type: array
      maxItems: 32
      items: {$ref: "#/components/schemas/Prefix"}
    Prefix: {type: string, pattern: "^[0-9a-f]{1,64}$", description: "A key or an id, or enough of its digits."}
    Prefixes:
      oneOf:
        - {$ref: "#/components/schemas/Prefix"}
        - {type: array, items: {$ref: "#/components/schemas/Prefix"}}
    Value:
      description: >-
        A SQL value. An INTEGER has all 64 bits, and neither a point nor an exponent. A REAL always has one. A request
        may give a boolean for 1 or 0.
      nullable: true
      oneOf:
        - {type: number}
        - {type: string, nullable: true}
        - {type: boolean}
        - {type: object, required: [blob], properties: {blob: {type: string, format: byte}}}
    Row: {type: array, items: {$ref: "#/components/schemas/Value"}}
    Params:
      description: A list for positional parameters, or an object for named ones.
      oneOf:
        - {$ref: "#/components/schemas/Row"}
        - {type: object, additionalProperties: {$ref: "#/components/schemas/Value"}}
    OpStatus: {type: string, enum: [live, cancelled, waiting]}
    Verb: {type: string, enum: [insert, update, delete]}
    Empty: {type: object}
    LiveEvent:
      oneOf:
        - {$ref: "#/components/schemas/Rows"}
        - {$ref: "#/components/schemas/RowsChange"}
        - {$ref: "#/components/schemas/Failure"}
    StreamLine:
      type: object
      properties:
        stream: {type: string, description: Only in the first line.}
        id: {type: integer}
        event: {type: string, enum: [rows, change, fates, error]}
        session: {type: string, description: "With an error, the session token as the subscription has left it."}
        data:
          oneOf:
            - {$ref: "#/components/schemas/LiveEvent"}
            - type: object
              required: [changes, after, resume]
              properties:
                changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
                after: {type: integer, format: int64}
                resume: {$ref: "#/components/schemas/Bookmark"}
    StreamRequest:
      type: object
      properties:
        close: {type: array, items: {type: integer}}
        open:
          type: array
          items:
            type: object
            required: [id]
            properties:
              id: {type: integer}
              query: {$ref: "#/components/schemas/QueryRequest"}
              fates: {type: object, properties: {after: {type: integer, format: int64}, resume: {$ref: "#/components/schemas/Bookmark"}}}
    Failure:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, enum: [syntax, bad_request, unauthorized, forbidden, allowance_spent, cross_partition, upgrade_needed, not_found, constraint, too_large, ticket_wrong, ticket_used, ticket_void, ticket_expired, catching_up, lost_write, overloaded, timeout, disk_full, internal]}
        message: {type: string}

    # Requests
    Statement:
      type: object
      required: [sql]
      properties:
        sql: {type: string}
        params: {$ref: "#/components/schemas/Params"}
    WriteOptions:
      type: object
      properties:
        after: {$ref: "#/components/schemas/Prefixes"}
        request_id: {type: string, description: "A retry with the same id gets the first answer, and writes nothing."}
    ActionOptions:
      allOf:
        - {$ref: "#/components/schemas/WriteOptions"}
        - type: object
          properties:
            dry_run: {type: boolean, description: "Say what would happen, and write nothing."}
    ExecuteRequest:
      allOf:
        - {$ref: "#/components/schemas/WriteOptions"}
        - type: object
          required: [statements]
          properties:
            stale: {type: boolean, description: "Write while catching up, once that cannot fork this device's chain."}
            statements: {type: array, items: {$ref: "#/components/schemas/Statement"}}
    SettleRequest:
      allOf:
        - {$ref: "#/components/schemas/WriteOptions"}
        - type: object
          required: [conflict, decision]
          properties:
            conflict: {type: string, description: "Its id. The part before the dot may be a prefix."}
            decision: {type: string, enum: [apply, dismiss]}
            row: {$ref: "#/components/schemas/Row"}
            set: {type: object, additionalProperties: {$ref: "#/components/schemas/Value"}}
    QueryRequest:
      allOf:
        - {$ref: "#/components/schemas/Statement"}
        - type: object
          properties:
            after: {$ref: "#/components/schemas/Prefixes"}
            stale: {type: boolean, description: "Read at once, even while catching up."}
            at: {$ref: "#/components/schemas/Prefixes"}
            from: {$ref: "#/components/schemas/Prefixes"}
    NewGrant:
      type: object
      required: [key, role, scope]
      properties:
        key: {$ref: "#/components/schemas/Prefix"}
        role: {type: string}
        scope: {type: string}
        name: {type: string}
    RenameRequest:
      allOf:
        - {$ref: "#/components/schemas/ActionOptions"}
        - type: object
          required: [key, name]
          properties:
            key: {$ref: "#/components/schemas/Prefix"}
            name: {type: string}
    Namesakes:
      type: object
      required: [devices]
      properties:
        devices:
          type: array
          items:
            type: object
            required: [key, name]
            properties:
              key: {$ref: "#/components/schemas/Hex"}
              name: {type: string}
              role: {type: string}
              scope: {type: string}
              status: {type: string, enum: [live, revoked, cancelled]}
              named_by: {$ref: "#/components/schemas/Hex"}
              asked: {type: boolean, description: "The device chose the name itself, when it joined with a ticket, or replaces a device whose name was not the replacer's choice."}
              partial: {type: boolean, description: "This replica lacks a group that it manages, where another device may bear the name."}
    GrantRequest:
      description: One grant as key, role and scope, or several as grants.
      allOf:
        - {$ref: "#/components/schemas/ActionOptions"}
        - type: object
          properties:
            name: {type: string}
            key: {$ref: "#/components/schemas/Prefix"}
            role: {type: string}
            scope: {type: string}
            grants: {type: array, items: {$ref: "#/components/schemas/NewGrant"}}
    Revocation:
      description: Exactly one of tips, keep_through, since, keep_none, keep_all, keep_live and keep_cancelled is given.
      type: object
      required: [key]
      properties:
        key: {$ref: "#/components/schemas/Prefix"}
        keep_through: {$ref: "#/components/schemas/Prefixes"}
        cancel_unordered: {type: boolean, description: "With keep_through, cancel work that may be earlier, where the revocation would otherwise be refused."}
        cancel_bystanders: {type: boolean, description: "Also cancel the work of other keys that stay members, where the revocation would otherwise be refused."}
        abandon_values: {type: boolean, description: "With keep_all, keep_live or keep_cancelled, leave out the warning that the device may have the last copies of erasable values."}
        partial: {type: boolean, description: "Go ahead although this device has left out a group that it manages, where the key may keep a grant, or cannot pay to name all the key's cancelled grants. Without it, that is refused."}
        move: {type: boolean, description: "Replace the cut of the key's standing revocations with this one."}
        tips: {type: array, items: {$ref: "#/components/schemas/Prefix"}, description: "The tips of a dry run's cut. They keep just what that showed."}
        keep_none: {type: boolean}
        keep_all: {type: boolean, description: "Keep all that is here now, as for someone who is leaving."}
        keep_live: {type: boolean, description: "Keep all that is here now, but for work that is cancelled already. If there is such work, keep_all is refused."}
        keep_cancelled: {type: boolean, description: "Keep all that is here now, with work that is cancelled already, which comes back if the earlier revocation is withdrawn."}
        since: {type: string, format: date-time, description: "Keep what this replica had received by then."}
    RevokeRequest:
      allOf:
        - {$ref: "#/components/schemas/Revocation"}
        - {$ref: "#/components/schemas/ActionOptions"}
    MigrateRequest:
      allOf:
        - {$ref: "#/components/schemas/SchemaText"}
        - {$ref: "#/components/schemas/ActionOptions"}
        - type: object
          properties:
            based_on: {type: string, description: "The text that GET gave. The call is refused if the schema has changed since."}
    Succession:
      type: object
      required: [add]
      properties:
        retire: {type: array, items: {$ref: "#/components/schemas/Hex"}}
        add: {type: array, items: {$ref: "#/components/schemas/Hex"}}
    FoundersRequest:
      allOf:
        - {$ref: "#/components/schemas/Succession"}
        - {$ref: "#/components/schemas/ActionOptions"}
    ProposeRequest:
      description: Exactly one field is given.
      type: object
      properties:
        grants: {type: array, items: {$ref: "#/components/schemas/NewGrant"}}
        revoke: {$ref: "#/components/schemas/Revocation"}
        withdraw: {$ref: "#/components/schemas/Prefix"}
        schema: {type: string}
        founders: {$ref: "#/components/schemas/Succession"}
    SubmitRequest:
      type: object
      required: [file]
      properties:
        file: {type: string, format: byte}
        dry_run: {type: boolean, description: "Only say what it would do here, whoever has signed it so far."}
        force: {type: boolean, description: "Submit the proposal despite its dry run's warning."}
    InviteRequest:
      type: object
      required: [role, scope]
      properties:
        qr: {type: boolean, description: Also give the ticket as a QR code.}
        role: {type: string}
        scope: {type: string}
        name: {type: string, description: For the new device.}
        label: {type: string, description: For the inviter's list.}
        uses: {type: integer, minimum: 1, maximum: 1000, default: 1}
        seconds: {type: integer, format: int64, description: "An hour by default, and at most 30 days."}
        addrs: {type: array, items: {type: string}}
    ReplaceRequest:
      allOf:
        - {$ref: "#/components/schemas/NamedRole"}
        - {$ref: "#/components/schemas/ActionOptions"}
        - {$ref: "#/components/schemas/Revocation"}
        - type: object
          properties:
            qr: {type: boolean, description: Also give the ticket as a QR code.}
            seconds: {type: integer, format: int64}
            addrs: {type: array, items: {type: string}}
    JoinRequest:
      type: object
      required: [ticket]
      properties:
        ticket: {type: string}
        name: {type: string, description: "What to call this device, unless the inviter has named it."}
        addrs: {type: array, items: {type: string}, description: "Replaces the ticket's."}
    PeerRequest:
      type: object
      required: [addr]
      properties:
        addr: {type: string, description: "HOST:PORT, KEY@HOST:PORT or a multiaddr."}

    # Reads and writes
    Written:
      type: object
      required: [op]
      properties:
        ops: {$ref: "#/components/schemas/Hexes"}
        disputed: {$ref: "#/components/schemas/Hexes"}
        op: {type: string, pattern: "^[0-9a-f]{64}$", nullable: true, description: "Null if nothing was written."}
        warning: {type: string, description: "Present if a revocation keeps less than was asked, or a counter that was saved back with its row was not recounted."}
    Executed:
      allOf:
        - {$ref: "#/components/schemas/Written"}
        - type: object
          required: [rows_affected]
          properties:
            rows_affected: {type: integer, format: int64}
            results:
              description: One for each statement. A retry of a request that wrote nothing may lack them.
              type: array
              items: {$ref: "#/components/schemas/StatementResult"}
    StatementResult:
      type: object
      required: [columns, rows, rows_affected, last_insert_id]
      properties:
        columns: {type: array, items: {type: string}}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        rows_affected: {type: integer, format: int64}
        last_insert_id: {type: integer, nullable: true, format: int64, description: "The INTEGER PRIMARY KEY of the last row that it inserted."}
    Rows:
      type: object
      required: [columns, rows, position, synced]
      properties:
        columns: {type: array, items: {type: string}}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        position: {type: integer, format: int64, description: "How many operations are visible here."}
        synced: {type: boolean}
        groups: {type: array, items: {type: string}, description: "With groups: those that the answer covers, or just * for all."}
        unsynced_groups: {type: array, items: {type: string}, description: "The covered groups whose rows may be out of date or missing. A * stands for groups of which the replica may not have heard."}
    RowsChange:
      type: object
      required: [added, removed, order, position, synced]
      properties:
        added: {type: array, items: {$ref: "#/components/schemas/Row"}}
        removed: {type: array, items: {$ref: "#/components/schemas/Row"}}
        order:
          description: The new answer, as runs of [start, length] in the old rows followed by the added ones.
          type: array
          items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}
        position: {type: integer, format: int64}
        synced: {type: boolean}
        groups: {type: array, items: {type: string}}
        unsynced_groups: {type: array, items: {type: string}}
    Bookmark:
      type: string
      pattern: "^[0-9]+-[0-9a-f]{16}$"
      description: A position, and a digest of the log up to there.
    Change:
      type: object
      required: [position, op, author, status, resume]
      properties:
        resume: {$ref: "#/components/schemas/Bookmark"}
        conflict: {type: string, description: "The id of a conflict about this write, which is this device's."}
        kind: {type: string, enum: [stranded, barred, hidden, entered_again, saved_back, copied]}
        overwritten: {type: boolean, description: "A concurrent write has beaten this write, which is this device's."}
        by: {$ref: "#/components/schemas/Hex"}
        position: {type: integer, format: int64}
        op: {$ref: "#/components/schemas/Hex"}
        author: {$ref: "#/components/schemas/Hex"}
        status: {$ref: "#/components/schemas/OpStatus"}

    # Authority
    Acted:
      description: All but op comes only from a dry run. Each list stops at 1,000 entries.
      allOf:
        - {$ref: "#/components/schemas/Written"}
        - type: object
          properties:
            dry_run: {type: boolean}
            revocations: {type: array, items: {$ref: "#/components/schemas/RevocationState"}}
            grants: {type: array, items: {$ref: "#/components/schemas/GrantState"}}
            cancelled: {type: integer, format: int64}
            cancelled_ops: {$ref: "#/components/schemas/Hexes"}
            revived: {type: integer, format: int64}
            revived_ops: {$ref: "#/components/schemas/Hexes"}
            steps: {type: array, items: {type: string}, description: "What a schema change does."}
            cut: {$ref: "#/components/schemas/Cut"}
    Cut:
      description: What a revocation would keep.
      type: object
      required: [tips, disputed, last_sync_ms, linked]
      properties:
        tips: {$ref: "#/components/schemas/Hexes"}
        disputed: {type: array, items: {$ref: "#/components/schemas/Entry"}, description: "For a cut by time, the operations that claim one side of it and were received on the other."}
        last_sync_ms: {type: integer, format: int64, description: "The time of the key's latest operation here, or 0."}
        linked: {type: boolean, description: "The device has answered during the dry run, and all its work is here."}
        bystanders: {type: array, items: {$ref: "#/components/schemas/Hex"}, description: "Other members, present or former, that lose work under a further grant. If there are any, the revocation must give tips or cancel_bystanders."}
    Grant:
      type: object
      required: [key, role, scope]
      properties:
        name: {type: string}
        key: {$ref: "#/components/schemas/Hex"}
        role: {type: string}
        scope: {type: string}
        replaces: {$ref: "#/components/schemas/Hex"}
    GrantState:
      allOf:
        - {$ref: "#/components/schemas/Grant"}
        - type: object
          required: [id, op, granter, status]
          properties:
            id: {$ref: "#/components/schemas/Hex"}
            op: {$ref: "#/components/schemas/Hex"}
            granter: {$ref: "#/components/schemas/Hex"}
            status: {type: string, enum: [live, revoked, cancelled, renewed]}
    RevocationState:
      type: object
      required: [op, author, keys, status]
      properties:
        op: {$ref: "#/components/schemas/Hex"}
        author: {$ref: "#/components/schemas/Hex"}
        keys: {$ref: "#/components/schemas/Hexes"}
        status: {type: string, enum: [live, withdrawn, cancelled]}
    SchemaText:
      type: object
      required: [schema]
      properties:
        schema: {type: string}
    Catalog:
      type: object
      required: [tables, roles, founders]
      properties:
        tables: {type: array, items: {$ref: "#/components/schemas/Table"}}
        roles: {type: array, items: {$ref: "#/components/schemas/Role"}}
        founders:
          type: object
          required: [keys, retired, threshold]
          properties:
            keys: {type: array, items: {$ref: "#/components/schemas/Hex"}}
            retired: {type: array, items: {$ref: "#/components/schemas/Hex"}}
            threshold: {type: integer}
    Table:
      type: object
      required: [name, columns, key]
      properties:
        name: {type: string}
        columns: {type: array, items: {$ref: "#/components/schemas/Column"}}
        key: {type: array, items: {type: string}, description: "The primary key's columns."}
    Column:
      type: object
      required: [name, type, not_null]
      properties:
        name: {type: string}
        type: {type: string, enum: [INTEGER, REAL, TEXT, BLOB, COUNTER, ANY]}
        not_null: {type: boolean}
    Role:
      type: object
      required: [name, granted_by]
      properties:
        name: {type: string}
        granted_by: {type: array, items: {type: string}}
    Proposal:
      allOf:
        - {$ref: "#/components/schemas/Content"}
        - type: object
          required: [file, op, db, signers]
          properties:
            file: {type: string, format: byte}
            op: {$ref: "#/components/schemas/Hex"}
            db: {$ref: "#/components/schemas/Hex"}
            signers: {$ref: "#/components/schemas/Hexes"}
            need: {type: integer, format: int64}
            warning: {type: string, description: "Present if it does less than was asked."}
            parents: {$ref: "#/components/schemas/Hexes"}
            depth: {type: integer, format: int64}
            group: {type: string, description: "In which it acts, unless that is the root."}
    Invites:
      type: object
      required: [invites]
      properties:
        invites:
          type: array
          items:
            type: object
            required: [id, label, role, scope, name, uses, joined, issued, expires, status]
            properties:
              id: {$ref: "#/components/schemas/Hex"}
              label: {type: string}
              role: {type: string}
              scope: {type: string}
              name: {type: string}
              uses: {type: integer}
              joined: {$ref: "#/components/schemas/Hexes"}
              issued: {type: string, format: date-time}
              expires: {type: string, format: date-time}
              status: {type: string, enum: [open, used, expired, void]}
    Replaced:
      description: The revocation and the ticket, or from a dry run, what the revocation would do.
      allOf:
        - {$ref: "#/components/schemas/Acted"}
        - type: object
          properties:
            qr: {type: array, items: {type: string}, description: Rows in which 1 is dark.}
            id: {$ref: "#/components/schemas/Hex"}
            ticket: {type: string}
            expires: {type: string, format: date-time}
            addrs: {type: array, items: {type: string}}
    Invitation:
      type: object
      required: [id, ticket, expires, addrs]
      properties:
        affords: {type: integer, description: "How many such devices the allowance can pay for. Absent if there is no limit."}
        qr: {type: array, items: {type: string}, description: Rows in which 1 is dark.}
        id: {$ref: "#/components/schemas/Hex"}
        ticket: {type: string}
        expires: {type: string, format: date-time}
        addrs: {type: array, items: {type: string}}
    Enrolment:
      allOf:
        - {$ref: "#/components/schemas/Grant"}
        - type: object
          required: [db, op]
          properties:
            name: {type: string}
            warning: {type: string}
            db: {$ref: "#/components/schemas/Hex"}
            op: {$ref: "#/components/schemas/Hex"}

    # History
    Entry:
      type: object
      required: [op, author, seq, kind, status, position, time_ms, received_ms, summary]
      properties:
        author_name: {type: string}
        op: {$ref: "#/components/schemas/Hex"}
        author: {$ref: "#/components/schemas/Hex"}
        seq: {type: integer, format: int64}
        kind: {type: string, enum: [rows, grants, revocation, withdrawal, schema, merge, genesis, proof]}
        status: {$ref: "#/components/schemas/OpStatus"}
        position: {type: integer, format: int64}
        time_ms: {type: integer, format: int64, description: "What the author claims, which may be anything."}
        received_ms: {type: integer, format: int64}
        summary: {type: string}
    Op:
      allOf:
        - {$ref: "#/components/schemas/Entry"}
        - type: object
          required: [parents, reason, acked_by]
          properties:
            parents: {$ref: "#/components/schemas/Hexes"}
            reason: {type: string}
            acked_by: {$ref: "#/components/schemas/Hexes"}
    Content:
      description: An operation's body. Which fields come depends on its kind.
      type: object
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/RowChange"}}
        grants: {type: array, items: {$ref: "#/components/schemas/Grant"}}
        revokes: {$ref: "#/components/schemas/Hexes"}
        cut: {$ref: "#/components/schemas/Hexes"}
        marks:
          description: The operations in groups that a revocation keeps or a schema change has seen, with all before them.
          type: array
          items:
            type: object
            required: [group, author, seq, op]
            properties:
              group: {type: string}
              author: {$ref: "#/components/schemas/Hex"}
              seq: {type: integer, format: int64}
              op: {$ref: "#/components/schemas/Hex"}
        spares: {$ref: "#/components/schemas/Hexes"}
        withdraws: {$ref: "#/components/schemas/Hex"}
        schema: {type: string}
        founders: {$ref: "#/components/schemas/Hexes"}
        threshold: {type: integer, format: int64}
    Explanation:
      allOf:
        - {$ref: "#/components/schemas/Op"}
        - {$ref: "#/components/schemas/Content"}
        - type: object
          required: [chains]
          properties:
            chains: {type: array, items: {type: array, items: {$ref: "#/components/schemas/GrantState"}}, description: "For each grant used, the grants from it up to the founders'."}
            by: {$ref: "#/components/schemas/Hex"}
    RowChange:
      type: object
      required: [table, verb, row, sets]
      properties:
        table: {type: string}
        verb: {$ref: "#/components/schemas/Verb"}
        row: {$ref: "#/components/schemas/Row"}
        sets: {type: array, items: {$ref: "#/components/schemas/Set"}}
        marker: {type: boolean, description: "It writes nothing, and is a copy of the change that its operation settles."}
    Set:
      type: object
      required: [column, value]
      properties:
        column: {type: string}
        value: {$ref: "#/components/schemas/Value"}
        add: {type: boolean, description: "The value was added to a counter."}
    LogPage:
      type: object
      required: [ops, next]
      properties:
        ops: {type: array, items: {$ref: "#/components/schemas/Entry"}}
        next: {type: integer, format: int64, description: "The following page's before, or 0 at the end."}
    History:
      type: object
      required: [writes]
      properties:
        writes: {type: array, items: {$ref: "#/components/schemas/RowWrite"}}
    RowWrite:
      allOf:
        - {$ref: "#/components/schemas/Entry"}
        - type: object
          required: [verb, won, sets]
          properties:
            verb: {$ref: "#/components/schemas/Verb"}
            won: {type: boolean, description: "It decides whether the row exists."}
            sets: {type: array, items: {$ref: "#/components/schemas/RowSet"}}
    RowSet:
      allOf:
        - {$ref: "#/components/schemas/Set"}
        - type: object
          required: [won]
          properties:
            won: {type: boolean, description: "It counts toward the column's value."}

    # Files
    Holdings:
      type: object
      properties:
        heads: {$ref: "#/components/schemas/Hexes"}
        tips: {type: array, items: {$ref: "#/components/schemas/Tip"}}
        checkpoints: {$ref: "#/components/schemas/Hexes"}
        key: {$ref: "#/components/schemas/Hex"}
        credentials: {type: array, items: {type: string, format: byte}}
        missing_values: {type: array, items: {type: string}}
        without_lost_values: {type: boolean}
    Tip:
      type: object
      required: [author, seq, op]
      properties:
        author: {$ref: "#/components/schemas/Hex"}
        seq: {type: integer, format: int64}
        op: {$ref: "#/components/schemas/Hex"}
    Progress:
      type: object
      required: [ops, fraction, seconds_left]
      properties:
        ops: {type: integer, format: int64}
        fraction: {type: number}
        seconds_left: {type: number}
    CSVLine:
      type: object
      properties:
        progress: {$ref: "#/components/schemas/Progress"}
        error: {$ref: "#/components/schemas/Error"}
        result:
          type: object
          required: [rows, saved, unchanged, operations, failed, problems, notes]
          properties:
            rows: {type: integer}
            saved: {type: integer}
            unchanged: {type: integer}
            operations: {type: integer}
            failed: {type: integer}
            problems: {type: array, items: {type: object, properties: {line: {type: integer}, message: {type: string}}}}
            notes: {type: array, items: {type: object, properties: {line: {type: integer}, message: {type: string}}}}
    ImportLine:
      type: object
      properties:
        progress: {$ref: "#/components/schemas/Progress"}
        result: {$ref: "#/components/schemas/ImportReport"}
        error: {$ref: "#/components/schemas/Error"}
    ImportReport:
      type: object
      required: [imported, known, refused, refusals]
      properties:
        imported: {type: integer, format: int64}
        values: {type: integer, format: int64}
        values_skipped: {type: integer, format: int64}
        known: {type: integer, format: int64}
        refused: {type: integer, format: int64}
        refusals: {type: array, items: {$ref: "#/components/schemas/Refusal"}}
        warning: {type: string}
    Refusal:
      type: object
      required: [op, reason]
      properties:
        op: {$ref: "#/components/schemas/Hex"}
        reason: {type: string}
    VerifyLine:
      type: object
      properties:
        progress: {$ref: "#/components/schemas/Progress"}
        result: {$ref: "#/components/schemas/VerifyReport"}
        error: {$ref: "#/components/schemas/Error"}
    VerifyReport:
      type: object
      required: [ok, ops, state_hash, recomputed, problems]
      properties:
        ok: {type: boolean}
        ops: {type: integer, format: int64}
        state_hash: {$ref: "#/components/schemas/Hex"}
        values: {type: integer, format: int64}
        recomputed: {$ref: "#/components/schemas/Hex"}
        problems: {type: array, items: {type: string}}

    # The replica
    Status:
      type: object
      required: [db, key, ready, synced, position, cancelled, waiting, orphans, heads, state_hash, behind, seconds_left, unacknowledged, last_sync_ms, addrs, peers, forked]
      properties:
        rules: {type: integer}
        upgrade_needed: {type: boolean}
        acts_as: {$ref: "#/components/schemas/Hex"}
        home: {type: string}
        allowance: {type: object, nullable: true, properties: {left: {type: integer, format: int64}, each: {type: integer, format: int64}, reserve: {type: integer, format: int64}}}
        alerts: {type: array, items: {$ref: "#/components/schemas/Alert"}}
        writers: {type: array, items: {$ref: "#/components/schemas/Writer"}}
        paused: {type: boolean}
        metered: {type: boolean}
        battery_low: {type: boolean}
        name: {type: string}
        db: {$ref: "#/components/schemas/Hex"}
        key: {$ref: "#/components/schemas/Hex"}
        ready: {type: boolean}
        synced: {type: boolean}
        reason: {type: string, description: "Why it is not ready."}
        position: {type: integer, format: int64}
        cancelled: {type: integer, format: int64}
        waiting: {type: integer, format: int64}
        orphans: {type: integer, format: int64}
        heads: {$ref: "#/components/schemas/Hexes"}
        state_hash: {$ref: "#/components/schemas/Hex"}
        behind: {type: integer, format: int64, description: "About how many operations the peers have that it lacks."}
        seconds_left: {type: number}
        lag_ms: {type: integer, format: int64, description: "How late it takes operations in, while it is not keeping up."}
        limited_by: {type: string, enum: [processor, disk, link], description: "Why it is not keeping up. Absent if it is."}
        values:
          type: object
          description: Absent if the database has no erasable values.
          required: [held, bytes, unshared, missing, over_quota, traffic]
          properties:
            held: {type: integer, format: int64}
            bytes: {type: integer, format: int64}
            unshared: {type: integer, format: int64}
            missing: {type: integer, format: int64}
            traffic: {type: integer, format: int64}
            over_quota: {type: integer, format: int64}
        unacknowledged: {type: integer, format: int64, description: "This device's writes that no peer has saved."}
        last_sync_ms: {type: integer, nullable: true, format: int64, description: "When it was last synced."}
        addrs: {type: array, items: {type: string}}
        peers: {type: array, items: {$ref: "#/components/schemas/Peer"}}
        forked: {$ref: "#/components/schemas/Hexes"}
        partitions:
          type: array
          description: "With groups: the root, and then each group that is followed."
          items:
            type: object
            required: [group, state_hash, position, synced]
            properties:
              group: {type: string, nullable: true}
              state_hash: {type: string}
              position: {type: integer, format: int64}
              synced: {type: boolean}
    Alert:
      type: object
      required: [kind, key, message]
      properties:
        kind: {type: string, enum: [cannot_save, incomplete, upgrade_needed, disowned, still_member, suspended, forked, cancelled_work, expelled_work, disputed_cut, unaccepted_grant, low_allowance, heavy_writer, carrier, older_peer, newer_peer, no_room, overdue_erasure, unerasable_values, disarmed_policy, failing_text, dropped_unique]}
        key: {$ref: "#/components/schemas/Hex"}
        name: {type: string}
        enrolled_by: {$ref: "#/components/schemas/Hex"}
        enrolled_by_name: {type: string}
        message: {type: string}
        command: {type: string}
        op: {$ref: "#/components/schemas/Hex"}
        since_ms: {type: integer, format: int64, description: "The time of a disputed cut."}
    Writer:
      type: object
      required: [key, spent, recent]
      properties:
        key: {$ref: "#/components/schemas/Hex"}
        name: {type: string}
        spent: {type: integer, format: int64}
        recent: {type: integer, format: int64}
    NamedRole:
      description: The one role to renew. It is needed if the device may have been enrolled in either of two.
      type: object
      properties:
        role: {type: string}
        scope: {type: string, description: "Needed only if the device has the role in several."}
    AcceptRequest: {type: object, required: [op], properties: {op: {$ref: "#/components/schemas/Prefix"}}}
    TopUpRequest:
      allOf:
        - {$ref: "#/components/schemas/NamedRole"}
        - {$ref: "#/components/schemas/ActionOptions"}
        - type: object
          description: Exactly one of key and group is given.
          properties:
            key: {$ref: "#/components/schemas/Prefix"}
            group: {type: string, description: Renews in the root the grants that were made in this group under rules 1.}
    Peer:
      type: object
      required: [key, addr, bytes_in, bytes_out, relayed, member, caught_up, behind]
      properties:
        rules: {type: integer}
        name: {type: string}
        key: {$ref: "#/components/schemas/Hex"}
        addr: {type: string}
        bytes_in: {type: integer, format: int64}
        bytes_out: {type: integer, format: int64}
        relayed: {type: boolean}
        member: {type: boolean}
        caught_up: {type: boolean}
        behind: {type: integer, format: int64}
        refusal: {type: string, description: "Why it does not let this device read."}
    Ready:
      type: object
      required: [ready]
      properties:
        ready: {type: boolean}
    Login:
      type: object
      required: [code]
      properties:
        code: {type: string}
    NewLogin:
      type: object
      required: [code]
      properties:
        code: {type: string}
        addr: {type: string, description: "The HOST:PORT to which a link should lead, if the API's own port is fixed."}
    Token:
      type: object
      required: [token]
      properties:
        token: {type: string}
