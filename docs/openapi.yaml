openapi: 3.0.3
info:
  title: Tidewatch
  version: "1"
  description: >-
    The HTTP API of one replica. api.md, beside this file, has the conventions, the limits, and the calls that read and write rows. A request with an unknown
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
      description: |
        Until the replica has caught up, a stale write that it lacks the right or the allowance for gets `catching_up`, since the grant may be on its way. So does a stale write or query that names an unknown table or column.

        - If a request wrote nothing, its retry may lack `results`.
        - A device that has lost its disk, or gone back to an earlier copy, knows the ids of the writes that it gets back, among its last 65,536 operations in each group. The retry of such a write gets its
          `op` and `rows_affected`, and a `warning` in place of its `results`.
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
      description: |
        Building a view takes time for each operation in which the view differs from the present, and may take a minute at most. So the last two views are kept
        for 30 seconds after their last queries, or until a grant, a verdict or the schema changes. One row needs no whole view: a `SELECT` from one table
        with no subquery, whose `WHERE` has `column = value AND` for each column of the primary key, reads only the writes that bear on that row. That holds while the view has the present schema.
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
      description: |
        Each event has the `synced`, `groups` and `unsynced_groups` of its answer. A change in those alone sends a `change` too, after about a second, with nothing added or removed.

        A live query follows the rows, and not the clock: a query that asks for the time runs again only when something that it read has changed.
        After each run a live query rests for four times as long as the shorter of its last two runs, so a scan of a large table uses a fifth of a core at most.
        Up to eight live queries run at once, and no other query waits for them. Two of those turns are kept for queries that take under 50 ms.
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
      description: |
        A bare position works too, if you give one less than the last that you saw, since several lines can share a position. But a position names other operations once a group has been dropped, the log has been cut, or the folder has been restored.
        If the position may be from before that, the stream begins earlier, where the two logs surely agree. A restored folder begins at 0, for good, so use bookmarks to be spared the repeats.
        A bookmark from before such an event is `not_found`, and so is a position beyond the log's end. Then begin again from 0.

        An earlier operation gets another line in three cases.

        **Its status has changed,** by a revocation, a withdrawal, a suspension or a new policy. This is how a writer hears that its write was cancelled.
        The line follows the barrier's line, and has the barrier's position. With groups, a barrier may take effect only when an operation that it marks arrives, and the line then follows that operation's.
        A replay gives the present status of every earlier operation that has changed since `after`, even if it has changed back.

        **It is this device's, and a concurrent write has beaten it.** The line follows whichever of the two writes came later, or the operation that made the winner count:

            {"position": 820, "op": OP, "author": KEY, "status": "live", "overwritten": true, "by": OP, "resume": BOOKMARK}

        The winner's author had not seen this write, and was the first to give a column another value, recount a counter, delete the row, enter the row's key again after a cascade, or take a `UNIQUE` value for another row.
        The rest of the write still stands. A row that a foreign key hides gets no such line, but [`tidewatch_hidden`](schema.md#when-two-devices-clash) lists it.
        A replay goes by the present statuses, so it names no cancelled winner.

        **It is this device's, and is now a [conflict](schema.md#conflicts).** The line has the conflict's id and kind:

            {"position": 824, "op": OP, "author": KEY, "status": "live", "conflict": "OP.0", "kind": "stranded", "resume": BOOKMARK}

        That line follows the operation that causes the conflict, though other lines may come between. Its status is `cancelled` if the write has been cancelled meanwhile. A replay has the line once it has caught up, and only if the conflict is still listed. A stream may also tell of a conflict that was listed before the stream began.

        For the last two cases, the replica watches this device's last 2,048 row changes.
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

  /v1/contacts/gather:
    post:
      operationId: gatherContacts
      summary: Ask the other hubs whom they have heard from, for the table tidewatch_contacts.
      description: It waits for each hub, for up to 30 seconds. A device that is off the network, or has no grant for every group, asks nobody.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/AskedHubs"}}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/rows:
    get:
      operationId: rows
      summary: Follow the rows that appear, change and vanish, for a copy elsewhere.
      parameters:
        - {name: table, in: query, schema: {type: array, items: {type: string}}, description: "The default is all of the app's tables."}
        - {name: after, in: query, schema: {type: string}, description: "The `resume` of a mark. By default the stream begins with all rows."}
      responses:
        "200":
          description: An open stream. If it fails, its last line is a Failure.
          content:
            application/x-ndjson:
              schema: {type: string}
              x-item: {$ref: "#/components/schemas/RowEvent"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/streams:
    post:
      operationId: openStream
      summary: Open one connection for any number of subscriptions.
      description: |
        A browser opens only six connections to one host, so a page puts all its subscriptions on one. This call opens a stream of JSON
        lines, of which the first is `{"stream": STREAM}`. `POST /v1/streams/STREAM` opens and closes subscriptions on it, under numbers that the client picks:

            {"open": [{"id": 1, "query": {"sql": "..."}}, {"id": 2, "fates": {"after": 812}}], "close": [0]}

        Each later line is `{"id", "event", "data"}`. A `query` has the events of `/v1/subscribe`. `fates` follows this device's own writes: its
        events have `{"changes": [...], "after": 840, "resume": BOOKMARK}`, with those lines of `/v1/changes` that concern them, and the position to resume from.
        To resume from the bookmark instead, which is safer, open `"fates": {"resume": BOOKMARK}`.
        An `error` event ends one subscription, and a stream's 4,097th gets `too_large`. When the connection ends, all do.
        A closed subscription's events that are already on their way still arrive, before any of the next with its number. So prefer a new number each time.

        **Heartbeats.** With `Accept: */*; heartbeat=true`, this stream and those of `/v1/subscribe`, `/v1/changes` and `/v1/rows` also carry an empty line every 10 seconds. A longer silence means that the connection is dead.
        A heartbeat may come before the first line, and a failure is then the stream's last line, and not its status.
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
      description: |
        With `"replaces": KEY`, the device inherits that key's identity, and nothing is revoked. That is `forbidden` unless the role is [`REPLACEABLE`](schema.md#replaceable-roles) or the founders make the grant.
        A later grant or top-up [repeats the identity](protocol/writers.md#identities), or else has a `warning`.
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
      description: |
        Settles a [conflict](schema.md#conflicts), which a query of `tidewatch_conflicts` finds. The part of its id before the dot may be a prefix. `decision` is `apply` or `dismiss`.
        `row` is the primary key of the row that a stranded or barred write is applied to, if that is not the write's own. `set` replaces values of such a write or of a hidden row, but no counter.

        A conflict that this replica does not list, such as a settled conflict, is `not_found`. So is a missing row, unless the write is an insert. A restore that would take another row's `UNIQUE` value is `constraint`.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SettleRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/calls:
    post:
      operationId: call
      summary: Have a group's decider run a procedure, and wait for the witnessed answer.
      description: |
        Saves [a call](decisions.md), offline too, and waits for its answer. If the wait runs out, the state is `pending`, and the call stays saved.
        To ask again, repeat the request with the answer's `id`, or watch the view `answers`. A call with an `id` runs once, however often it is sent. Give an `id` from the start, since a request that breaks off may have been saved. The same `id` with other arguments is `bad_request`.

        Each argument is converted as a column of its parameter's type would convert it. One that is missing, unknown or of no use is `bad_request`, and nothing is saved.
        An unknown procedure is `not_found`. A caller without the procedure's role, or whose call has been cancelled, gets `forbidden`.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CallRequest"}}}
      responses:
        "200":
          description: Where the call stands.
          content: {application/json: {schema: {$ref: "#/components/schemas/Answer"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/appointments:
    post:
      operationId: appoint
      summary: Say which devices decide and witness a group's calls.
      description: |
        Begins [a new term](decisions.md#handing-over), and grants the two devices the deciders' role if they lack it. It changes nothing if they are at work already, so it may be repeated.
        It waits up to 10 seconds for two of the last decider, its witness and their appointer. Without those it fails with `constraint`, and the last term goes on.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AppointRequest"}}}
      responses:
        "200":
          description: The term has begun.
          content: {application/json: {schema: {$ref: "#/components/schemas/Appointed"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/decisions/verify:
    post:
      operationId: verifyDecisions
      summary: Run a group's decisions again.
      description: Names each decision that is not what its procedure gives, and says so if the group has halted. It writes nothing, and answers as import does.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/DecidedGroup"}}}
      responses:
        "200":
          description: Progress, and then the result.
          content:
            application/x-ndjson:
              schema: {type: string}
              x-item: {$ref: "#/components/schemas/DecisionsLine"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/top-ups:
    post:
      operationId: topUp
      summary: Give a device another allowance.
      description: |
        Gives a device another allowance, by granting it again each role that has an allowance. This device pays for that from its own.

        A role that a thief gave must not outlast the thief. So a top-up renews only the roles that the device was enrolled with, or has from this device or the founders, and that this device could grant.
        The answer has a `"warning"` that names any other role, and who gave it. If the device should have that role, grant it yourself. If nothing is left to renew, the answer is `forbidden`.

        The device's *enrolment* is its first grant to have arrived here. If that grant is neither this device's nor the founders', and an unrelated grant would lead to other roles, either may be a thief's. The answer is then `constraint`.
        Give `"role"` to renew just that role, with `"scope"` if the device has the role in several scopes.

        With `{"group": "north"}` in place of a key, it [renews that group's grants from rules 1](upgrading.md#grants-that-were-made-under-rules-1). The dry run lists them in `grants`, with the status `renewed` and their first granters.
        The answer is `catching_up` unless this device is synced in the group, and `"op"` is null if nothing is left to renew.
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
      description: |
        A name is a claim, and a thief can give anyone's name to a device of its own. So calls take only keys. GET finds the devices with a name or a first name, and `GET /v1/names?keys=KEY,KEY` goes the other way.

        `asked` is true if the device chose the name when it joined, or if a replacement handed on a name that the replacer had not chosen. `partial` is true if this replica lacks a group that it manages, where another device may bear the name. The command line asks before it acts on such a name.
        It acts without asking only if the name fits one device, this device chose the name, and the named device holds a live grant. If that device has ever been revoked, the grant must be from this device.
      parameters:
        - {name: name, in: query, schema: {type: string}}
        - {name: keys, in: query, schema: {type: string}, description: "Instead of a name: keys, with commas between them."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Namesakes"}}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: rename
      summary: Give a device a name, or correct it.
      description: |
        A grant may have a name, of up to 128 bytes, which POST gives or corrects. Whoever could make the grant may name its holder. `tidewatch_grants` has
        the name as a column, and answers have `name` or `author_name` beside a key that has a name. That name comes only from the scope of the key's first grant, or from `*`.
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
      description: |
        Replaces a lost device in one step. It revokes the key, with any of the cuts above, and issues a ticket for the same roles and name. The roles are chosen as in a top-up, also by `role` and `scope`.
        The key may be revoked already, if no successor has joined. Then `role` is needed if the key has held several.
        The new device must join from a new folder: a key that has had a role gets `forbidden`. The first device to join voids this inviter's other tickets for the key. A ticket is also void while the key's revocation is withdrawn.

        The device that joins inherits the lost key's identity, as by a grant with `replaces`. No row is written, so the cut can still be moved.
        If any of the roles cannot hand on an identity, this answer and the join's have a `warning`, and the rows stay with the lost key.

        A retry with the same `request_id` gets the first revocation and the same ticket.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReplaceRequest"}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Replaced"}}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/people/{key}:
    get:
      operationId: person
      summary: Find all the devices of the person whose device a key is or was.
      parameters:
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Prefix"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Person"}}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/moves:
    post:
      operationId: move
      summary: Move a person's devices to another scope.
      description: |
        [Grants each device its roles there, and ends its grants in the old scope](members.md#moving-to-another-group), wholly or not at all. That takes `cancel_unsent` unless each device is linked and has sent all its work, and the `warning` then says how far that has arrived. A dry run lists the new grants as `renewed`, with no `id` or `op` yet.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MoveRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Acted"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/invites:
    get:
      operationId: tickets
      summary: List the tickets that this device has issued, newest first.
      description: |
        Lists this device's tickets, which are `open`, `used`, `expired` or `void`. DELETE voids a ticket, and the devices that have joined with it stay.
        The list is in the inviter's folder, so restoring an older copy of the folder may bring a void ticket back, though never a use. A snapshot of a whole disk must be started with [`serve --restored`](operating.md#what-counts-as-a-restore). In a folder that is known for a copy, the tickets that were open are `void`.
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Invites"}}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: invite
      summary: Issue a ticket with which devices can join.
      description: |
        Issues a ticket, if this device could make that grant now. It saves no operation, and takes no `after`, `request_id` or `dry_run`. Only the role and the scope are needed.

        | field | |
        | --- | --- |
        | `name` | the device's name, in a ticket for one device. Otherwise each device gets the name that it asks for |
        | `as` | a member, for [a further device of its owner](members.md#a-second-device). The ticket has all the member's roles, unless it names one |
        | `uses` | how many devices may join, up to 1,000 |
        | `seconds` | how long the ticket lasts: an hour by default, and at most 30 days |
        | `addrs` | where this replica can be reached. The default is where it listens |
        | `qr` | if true, the answer has `qr`: the rows of a QR code, in which `1` is dark |
        | `affords` | in the answer: how many such devices this device's allowance can pay for. It is absent if there is no limit |

        A ticket for more devices than that, less the places on this device's other open tickets for the role, gives `allowance_spent`, and the message has the number. So does a join, if the allowance has been spent since.
        The grant, when it is made, bears the time of the ticket.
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
      description: |
        Call `/v1/join` on the new device, which was started with the ticket's database id. The inviter makes the grant, and the two start to sync.
        The device has all that the inviter had once `op` is visible. `addrs` is optional, and replaces the ticket's addresses. The same device may repeat the call, and gets the same `op`.

        | error | |
        | --- | --- |
        | 403 `ticket_wrong`, `ticket_used`, `ticket_void`, `ticket_expired` | The ticket does not work |
        | `forbidden` | This folder's key has been revoked. The ticket stays good |
        | `timeout`; `catching_up` | The inviter cannot be reached; or cannot answer yet |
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
      description: |
        Lets this device use the grants that an operation has made for it. Work under a grant is cancelled if its granter proves to be a thief, so a device uses only grants that it has accepted.
        A device accepts some grants by itself: its first grant, a ticket's, a grant from the founders, any that its key has used, and any from the granter of one of those that brings no new identity. It also keeps the grants that it held under the first release.
        Any other grant raises the alert `unaccepted_grant`, which has the `op`, and a write that needs the grant is refused with a message that names it. An acceptance is saved in this folder, and no peer learns of it.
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
      description: |
        Ends every grant of that key which this device outranks. What the key did beyond the cut is cancelled, and so is all that
        was done under grants that the cancelled operations made. Choose the cut with exactly one of these. A request with none gives `bad_request`.

        | | keeps |
        | --- | --- |
        | `"tips": [OP]` | those operations and what precedes them on their chains, and nothing else |
        | `"keep_through": OP` or a list | those operations of the key's, and all that the key had written before them |
        | `"since": "2027-01-04T14:00:00Z"` | what this replica had received by then, by its own clock. A time that is over a minute in the future is refused. There is a `warning` if damage has destroyed the times of receipt |
        | `"keep_none": true` | nothing |
        | `"keep_all": true` | all that is here now, as for someone who is leaving. It is refused if some of the key's work is cancelled already: choose one of the next two |
        | `"keep_live": true` | all that is here now, except the work that a revocation has cancelled and no other work builds on. That work then stays cancelled even if the earlier revocation is withdrawn, so there is a `warning` |
        | `"keep_cancelled": true` | all that is here now. Cancelled work stays cancelled only for as long as the earlier revocation or policy change cancels it |

        Every cut is first turned into tips, and a dry run gives them. So a program that asks its user should sign with the dry run's `tips` and `bystanders`: what is signed is then what was shown.

        A suspended grant's work comes back only if a tip is some of it. `disputed` lists the first 1,000 operations. To learn `linked`, a dry run waits up to 5 s for a linked device if the cut keeps all, and 1 s otherwise.

        `since` signs at once even if some operations are disputed, or a thief could put off its revocation by back-dating. The answer lists their ids as `disputed`, and this device has the alert `disputed_cut` for as long as that revocation stands.

        **Moving a cut.** With `"move": true`, the new cut replaces the cuts of the key's standing revocations, and so can keep more. The new revocation and the withdrawals of the old are saved together, so the key is never let back in.
        If the schema has had an erasable column, `keep_all`, `keep_live` and `keep_cancelled` give a `warning` that the device [may have the last copy of a value](members.md#a-device-that-is-leaving), unless `abandon_values` is true. Go on with `POST /v1/hand-overs`.

        A move to the same place confirms a disputed cut. With `move`, `keep_all` keeps cancelled work too, and `keep_live` revives nothing. No peer passes cancelled work on, so first import an export of the device that has it. A proposal cannot move a cut.
        A move leaves alone any live grant, such as one that the key has been given since, and all the work under that. If this device has a standing revocation of the key, every other revoker's goes on standing: withdraw that one to overrule it. A live grant, or another's tighter cut, gives a `warning`.

        **Partial revocations.** A revocation is refused with `forbidden` if this device cannot make all of it. With `"partial": true` the device does what it can, and the answer has a `warning`.

        | this device | with `partial` |
        | --- | --- |
        | does not follow, or has not fetched again, a group in which the key could write | It ends the grants that it knows of in the root and in its own groups. A grant in the root then keeps no work in the other groups, until a device that follows them moves the cut. `keep_all` is still refused |
        | could revoke grants in a group that it does not follow or has never fetched, in a database that began under rules 1. Any key may have a grant there | The same. Revoke the key from a device that follows the group too |
        | lacks work that a standing revocation of the key keeps in a group, and the cut is `keep_all`, `keep_live` or `keep_cancelled` | It cancels that work. Any other cut does so with a `warning` |
        | would have to bring back suspended work in order to keep the work under a top-up, and the cut is `keep_all` | It keeps neither. `keep_live` does so with a `warning` |
        | has too little allowance to name all the key's revoked and cancelled grants | It ends the live grants. Someone of higher rank must revoke the key too |

        **`keep_through` with groups.** A key has a chain in each partition. Where `keep_through` names nothing, it keeps what the key had written there before a named operation, and in the root also what a named operation descends from.
        Neither the order of arrival nor a thief's clock bears on that. The call is refused with `constraint` if this replica cannot tell what came before:

        | because | what to do |
        | --- | --- |
        | some of the earlier work in a group has not reached this replica | sync, or revoke from a device that follows all the key's groups. A write that is cancelled already never arrives: then name the last honest operation in each group in which the key still has a grant |
        | an operation in a partition with none named neither leads back to those that are named nor precedes them. It is a thief's, or one that the device had lost in a restore | if it is honest, name it too |
        | the key has forked, and the cut would cancel a branch that its device passed over by a guess: it continued an operation that it had no record of writing, as after any restore. That branch may be writes that its backup lacked | if the cancelled branch is the honest one, name its last operation instead. Name both to keep both |

        With `"cancel_unordered": true` that work is cancelled instead, and the answer has a `"warning"`. So a thief cannot put off its revocation. `since`, `keep_none` and `keep_live` are never refused in this way.

        **Rare cases.**

        - If the grants do not fit in one revocation, or need different cuts, several revocations are saved together.
        - A cut holds four branches in each partition. Of a key with more, `since` keeps the four that reached this replica first, and `keep_all` brings back nothing that the suspension has cancelled. The answer has a `warning`.
        - Of a key that has written in thousands of groups, a cut keeps the groups in which the key wrote first. The answer has a `warning`.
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
      description: |
        Withdraws a revocation → `{"op": OP}`. `dry_run`, `change_answers`, `request_id` and `after`, which may be repeated, go in the URL's query.
      parameters:
        - {name: op, in: path, required: true, schema: {$ref: "#/components/schemas/Prefix"}}
        - {name: change_answers, in: query, schema: {type: boolean}}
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
      description: |
        GET answers `{"schema": "CREATE TABLE ..."}`. POST takes the whole new schema in the same form, works out the difference,
        and refuses what is unsafe with the reason (see [schema.md](schema.md)). `op` is null if nothing differs.
        The text that GET gives begins with a comment that names its versions. If the schema has changed since, an edit of that text gets `constraint`, and so undoes no later change. A program that drops comments can send the unedited text as `based_on` instead.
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
      description: |
        The schema's outline, for programs that work on any database. A type is `INTEGER`, `REAL`, `TEXT`, `BLOB`, `COUNTER`, or `ANY` for a column such as a `DATETIME`, which holds whatever it is given.
      responses:
        "200": {$ref: "#/components/responses/Catalog"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/founders:
    post:
      operationId: changeFounders
      summary: Retire some founders, and add at least as many.
      description: |
        Retires some founders and adds at least as many, by their whole keys. It cancels nothing. It answers `constraint` while a key to be retired holds a live grant, and so does the submission of such a proposal.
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
      description: |
        Where acting as the founder takes several keys, the other calls answer `forbidden`. Instead, propose exactly one of `grants`, `revoke`, `withdraw`, `schema` and `founders`.

        1. **Draft.** Any member may draft a proposal, but a new policy must be drafted on a device that follows every group. The file is signed by the drafter, if that is a founder.
           Drafting saves nothing, except merges if a schema change could not otherwise descend from all that is here. A device with no grant for those merges answers `too_large`, until some member has written.
        2. **Sign.** The other founders add their signatures with `tidewatch cosign`, which needs only their keys and no network. For a schema change, or a revocation with marks, it wants a replica or `--force`.
        3. **Submit.** Anyone sends `{"file": BASE64}` to `/v1/proposals/submit`, and gets `{"op": OP}`. Signatures by keys that are not founders' are dropped.

        A proposal is one operation, and has a `"warning"` if the action does not fit in one. Submit it, and propose the same again until the warning no longer asks for that. This happens if a new policy forbids more than 16,384 cancelled writes,
        if a raised allowance must reach as many grants, or if a key has more grants than one revocation can end. Cancelled grants count too, since a withdrawal could bring them back.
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
      description: |
        What a proposal does depends on its parents and its `marks`, each a `{"group", "author", "seq", "op"}`, and its drafter chose those. So each founder should first see
        `{"file": BASE64, "dry_run": true}` on a replica that they trust, which needs no signatures. That has a `"warning"`, and submitting gives `constraint` unless `"force": true` is given, if:

        - a new policy would cancel anything here, as it does if its drafter was out of date, or forbidden writes have been made since;
        - a revocation or a withdrawal would cancel work here, and descends from none of that work. So it is if a leaver has written since the draft, or if all that a thief did is in groups;
        - a revocation or a withdrawal would cancel work that it does not descend from, by another key, unless it ends that key's membership;
        - a grant would be revoked at once, since the key's like grant has been revoked since the draft;
        - a schema change was drafted without another that is here;
        - a row that is here fails the change's new `CHECK` or expression, or has a value for its new `UNIQUE`;
        - it is a new policy, or [a change that depends on the rows](schema.md#changing-a-schema) of a partitioned table, and this device does not follow every group;
        - it marks an operation that is not here. Until that operation comes, a revocation spares more than it seems to, and a policy does nothing in that group.

        The dry run also warns if a schema change `spares` a write that is not here, which its drafter may have signed in advance. That stops `cosign`, but not `submit`.
        If the drafter is honest, the write is cancelled work that only some devices hold. Try the proposal out on such a device, or draft it on your own replica.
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
      description: |
        | field | |
        | --- | --- |
        | `kind` | `rows`, `grants`, `revocation`, `withdrawal`, `schema`, `merge`, `genesis` or `proof` |
        | `status` | `live`; `cancelled`, and `reason` says by what; or `waiting`, which is saved here and not visible yet |
        | `time_ms`, `received_ms` | the time that the author claims, which may be anything; and when this replica saved the operation |
        | `acked_by` | the peers that have told this replica that they fsynced the operation, whether or not they are still linked |

        While a restored or damaged folder waits, the call gets `catching_up`. With `?stale=true` it answers by what the folder holds.

        For this device's own writes, `acked_by` is remembered across restarts, though a crash may forget the last ten seconds. A peer that fetches an operation which it had acknowledged has lost that operation, and is
        left out from there on until it acknowledges again.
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
      description: |
        The answer is that of `GET /v1/ops/OP`, and:

        | field | |
        | --- | --- |
        | `changes` | `[{"table", "verb", "row": [primary key], "sets": [{"column", "value", "add"}]}]`. A change with `"marker": true` writes nothing: it is a copy of the write that the operation settles. An update with no `sets` is a [tie](protocol/terms.md#tables) |
        | `grants`, `revokes`, `cut`, `marks`, `spares`, `withdraws`, `schema`, `founders`, `threshold` | the bodies of the other kinds |
        | `chains` | for each grant that it uses: that grant, the one it was made under, and so on up to the founders' |
        | `by` | the revocation, withdrawal or schema change that `reason` speaks of |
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
      description: |
        Newest first. Every filter is optional. `row` is a primary key as a JSON list, and needs `table`. `limit` is 50 by default
        and at most 1,000. Pass `next` as `before` for the following page, until it is 0. One call looks at about a million
        operations at most, so a page may be short, or empty, without being the last.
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
      description: |
        The last 1,000 writes to a row, in order of precedence, with those that were cancelled or lost to a concurrent write. A set has
        `won` if it is the column's value, or an addition that counts toward it. An insert or a delete has `won` if it decides whether
        the row exists.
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
      description: |
        Export answers with [a file of operations](protocol/export.md). With no body the file has all of them. Over HTTP/1.0, which nginx speaks by default, both exports are refused, since a part would pass for the whole. To get only what
        another replica lacks, send that replica's holdings, `{"heads": [OP], "tips": [{"author", "seq", "op"}], "checkpoints": [OP]}`.
        Each list is optional. The export leaves out the named operations that the exporter has, and their ancestors, and nothing else.
        So it always has all that the other lacks, forked branches included, and may have some that it does not lack.

        `GET /v1/holdings` gives the tips, or the newest 46,000 of them, and a few thousand checkpoints: earlier operations, which keep the file
        small when the exporter lacks the tips. Heads, as in `/v1/status`, are shorter, but those that the exporter does not have tell it nothing.

        Holdings are not signed, so the query must name the device in `for`, and holdings whose `key` is another's are refused. In a database with groups, the file then has only the root and the groups that the device's live grants cover. For a former member the file ends at the revocation.
        A device is refused if neither this replica nor the holdings' `credentials`, up to 256 KiB of the operations that made its grants, show a grant.

        `missing_values` has the [tags](protocol/links.md#erasable-values) of the values that the device lacks, and the file brings those too.
        A whole export fails with `catching_up` if the device has lost one of its own values, and any export breaks off at a damaged value. With `"without_lost_values": true` it succeeds, and the file lists them.

        A file that may have [confidential values](values.md#values-that-only-a-role-may-read) is refused with `forbidden`, unless the query has `confidential=true`. With `for` it has only those that the device may read by this replica's log, and the header `Tidewatch-Withheld` counts the others of its groups.
        The read-only token is refused `confidential=true`, and any file that would have a group which this replica holds and does not show.
      parameters:
        - {name: for, in: query, description: "The key of the device that will read the file, as the owner knows it. With `anyone` the file has all that a backup would, confidential values too.", schema: {type: string}}
        - {name: confidential, in: query, description: Lets the file have values that are for a role., schema: {type: boolean}}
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
      description: |
        The body is an exported file, of any size. Each operation is checked like one from a peer, but a cancelled one is kept even if
        nothing live descends from it, so that a backup gives back all that it holds. They may come in any order, so long as
        those that wait for a parent fit in 64 MiB. It works while catching up, and in a folder that holds no database yet.

        The answer is one JSON object a line: any number of `progress` lines, and then a `result`.

        The result has a `warning` if the file's writer says that it lacks operations, and this replica lacks them too. `values` counts the erasable values that were new here, and `values_skipped` those that this device has erased or that a quota kept out.
        The latter fail the import with `allowance_spent`. The `warning` also counts the values that the rows name and that the replica still lacks.

        A failure before the first line is an ordinary error, unless something has been saved. Any other failure is an `error` in the last line. What was saved
        before the failure stays saved, and importing the file again is harmless.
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
      description: |
        Answers with a plain SQLite database of the tables as they are now, with their indexes, views and triggers. A few things cannot be exported as they are:

        - A generated column or an index may [give NULL in place of failing](protocol/sql.md#generated-columns-and-indexes) on some row, which a plain SQLite could not hold. The same goes for `instr` or a trim of two long values, on which a plain SQLite could take many minutes.
          The column is then written as an ordinary column with its values, and the index is made partial, to leave out just those rows. Mend or delete the rows, and the next export is whole.
        - A view or a trigger that [fails after a merge](protocol/sql.md#views-and-triggers-after-a-merge) is left out.

        The file then has a table `tidewatch_omitted (name, reason, sql)`, which lists each such thing with its definition. It also lists each erasable column, since the file has only handles, and each view that needs a replica's own functions. That table's row `tidewatch_groups` says which groups are not followed or not synced, if any.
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
      description: |
        The body is [a CSV file](files.md#csv). Every row is tried against the constraints and the policies, and
        none is saved unless all pass. With `update`, a row whose key the table has is updated, and with `recount` too, the counters are new counts. It answers as import does,
        but sends `progress` only in a dry run, or with `Accept: */*; heartbeat=true`. A client that asks so must take the session's token from the last line.

        `unchanged` counts the rows that the table had just so already, or that its schema ignores. `notes`, in the form of `problems`, says what was passed over or may be a mistake.

        Up to about 5,000 rows are one operation, and more are several. If one of those then fails, as when the allowance runs out, the error says at which line to carry on.
        For a table that points at itself, whose rows are saved parents first, it says to import the file again with `update`.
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
      description: |
        Tests the log's checksums, gives every operation to an empty replica as a peer would, recomputes the state hash from nothing,
        and checks the tables' rows against it, and each index against its table. That needs about as much free disk as the replica takes. It answers as import does.

        If it finds a damaged file, the replica goes on to repair it.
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
      description: |
        | field | |
        | --- | --- |
        | `position`, `cancelled`, `heads`, `state_hash` | These are of one moment. The hash covers the schema, the live grants and every row. `heads` has the heads of each followed partition by itself |
        | `waiting` | The operations that are saved and still not visible, after the call has given the tables a second |
        | `synced` | True while the replica is level with a linked member, and is not known to lack anything: see [catching up](api.md#catching-up). So it is false with no peers. Queries, metrics and `sync` go by the same |
        | `limited_by`, `lag_ms` | While the replica is not keeping up: `processor`, `disk` or `link`, and about how late it takes operations in. It goes on saving local writes, and shows other devices' writes at least every 10 seconds |
        | `home` | Anyone above a role can give a device a further grant, so an app should go by `home`. If it is missing and the device has grants in several scopes, ask the owner |
        | `allowance` | The bytes that this device may still write, and what one top-up gives, or null if it has no limit. A role that can revoke also has `reserve`, the part of `left` that only revocations may spend |
        | `writers` | The five devices that have spent most in the last minute or two, and then in all |
        | `alerts` | What [someone should look at](operating.md#alerts). Once more than 200 devices have written, this field and the two above may be 10 seconds old |
        | `peers` | A peer's `rules` is the highest number that its build has. Its `refusal` is why it does not let this device read |
        | `partitions` | With groups: the root, whose `group` is null, and each followed group. Replicas that follow different groups differ in `state_hash`, and agree on the hash of each partition that both follow |
        | `values` | With [erasable values](values.md): those that are `held` and their `bytes`, the device's own that are `unshared`, those that are `missing` or `over_quota`, and their `traffic` in bytes in this run |
      responses:
        "200": {$ref: "#/components/responses/Status"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/network:
    post:
      operationId: setNetwork
      summary: Leave the network or rejoin it, or say that the link is metered or the battery low.
      description: |
        Each field is optional, lasts until the replica is closed, and shows in the status. `paused` closes every link, as an app should on going into
        the background. Reads and writes go on.

        While `metered` or `battery_low` is true, the device leaves relaying to its peers as far as it can. It sends its own writes at once, and
        receives everything as before. A peer that has no other source still gets other devices' writes from it, a moment later.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NetworkRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/sync:
    post:
      operationId: checkSync
      summary: Ask whether the replica has what its peers had at some moment.
      description: |
        This is what `tidewatch sync` asks. Leave `since` out at first, and then repeat the call with the `since` that it gave. `done` is true once all of these hold:

        - The replica is synced, and shows all that each linked member had at the first call.
        - It is linked to, and has caught up with, each address in `peers`. Those must have been added already.
        - Its own writes are acknowledged, except cancelled writes that no peer would take. If any linked member reads a write's group, the acknowledgement must have come on a present link, since an earlier peer may have lost its disk.
        - No write of the device's is [missing after a repair](protocol/folder.md#repair).
        - A peer has taken the device's [erasable values](values.md), and each linked member has said which of them it keeps. If only those are left, `unshared` counts them.

        Once in each run, the call also erases the values that are due, and may wait up to 2 seconds for that.

        `awaited` has the peers that the replica is still waiting for, and `unreached` has the addresses with no link.
        A member stays awaited when its link ends, if it was linked at the first call or has since said that it has more. To go on without it, leave `since` out again.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SyncRequest"}}}
      responses:
        "200":
          description: How far it has come.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/SyncState"}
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
      description: |
        `{"addr": "HOST:PORT"}`, `KEY@HOST:PORT` or a multiaddr is dialled, and redialled, until it is dropped. Once a member has answered there,
        that goes on after a restart, until the member is revoked. A start does not wait for a member that has been away for ten minutes while others were not, and the addresses of the last 32 such members are kept.
        DELETE closes a peer's link and forgets its address. The peer may still dial in.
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
      description: |
        The body is the value's bytes, as `curl --data-binary` sends them. A multipart form is refused. The answer is `{"handle": "tv1.…"}`, once they are on the disk. Leave out `group` for a table without groups.
        A retry stores a second value, and whichever value no row names is erased in time. A device that is over its quota gets `allowance_spent`, and a schema with no `ERASABLE TEXT` column gives `bad_request`.
      parameters:
        - {name: group, in: query, description: The group of the row that will name the value., schema: {type: string}}
        - {name: role, in: query, description: "The role whose holders alone may read the value, for a column of the type `ERASABLE TEXT FOR role`.", schema: {type: string}}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary}}}
      responses:
        "200":
          description: The value is on this device's disk.
          content: {application/json: {schema: {$ref: "#/components/schemas/StoredValue"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/values/{handle}:
    get:
      operationId: getValue
      summary: Get an erasable value, from a peer if need be.
      description: |
        Gives the bytes, as a download that a browser will neither run nor cache. It fetches them if need be. If no peer in reach gives them it fails with `timeout`, and a later call goes on from there.
        A value that is not here, and that no row names, is `not_found`. One for a role that the device lacks is `forbidden`.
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
      description: |
        `info` fetches nothing. It gives `size`, how many bytes have been `received`, and whether all are `here`. For the device's own value, `sent` counts the bytes that a peer has taken, until the value is `shared`.
      parameters:
        - {name: handle, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: How the value stands on this device.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ValueInfo"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/values/{handle}/evict:
    post:
      operationId: evictValue
      summary: Free the room of a value that was fetched on demand.
      description: |
        `evict` frees a value that was fetched on demand, and gives `constraint` for any other.
      parameters:
        - {name: handle, in: path, required: true, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/values/release:
    post:
      operationId: releaseValues
      summary: Hand over and delete the copies that this device need not keep.
      description: |
        It waits for as long as values are moving, and takes in `to` up to 32 keys of [trusted keepers](values.md#releasing-copies). The answer counts the copies that were `released`, and those that had to be `kept`.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/HandOverRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Released"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/hand-overs:
    post:
      operationId: askToHandOver
      summary: Have a revoked device that is linked hand over its values.
      description: |
        It waits for as long as values are moving, and takes in `to` up to 32 keys of [trusted keepers](values.md#releasing-copies). This device is trusted too. The answer has `may_wipe`, and otherwise a `reason`.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AskRequest"}}}
      responses:
        "200":
          description: Whether the device may be wiped.
          content: {application/json: {schema: {$ref: "#/components/schemas/HandedOver"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/wipe:
    post:
      operationId: wipe
      summary: Hand over what only this device has, delete its folder and stop.
      description: |
        It waits for as long as values are moving, and takes in `to` up to 32 keys of [trusted keepers](values.md#releasing-copies). It [fails with `constraint`](members.md#a-device-that-is-leaving), and deletes nothing, while the device may have an only copy. New values are refused meanwhile.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/WipeRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/groups/{group}:
    delete:
      operationId: dropGroup
      summary: Delete this device's copy of a group that it no longer follows, and release its values.
      description: |
        Deletes this device's copy of a group that it no longer follows, and frees the space. It [releases](values.md#releasing-copies) the group's values, and takes `to` and `abandon_values` in the URL's query.
        The answer counts the values that were `released` and `kept`. Another call releases those that were kept.

        | error | if |
        | --- | --- |
        | `not_found` | the device holds nothing of the group |
        | `constraint` | the group is still followed, or the device has no grant left |
        | `constraint` | no linked follower of the group confirms, within 5 seconds, that it has all that this device has there: the group's history, and the device's own writes even if they are cancelled. Earlier acknowledgements do not count |
        | `catching_up` | a [repair](protocol/folder.md#repair) is under way |

        The device takes back its acknowledgements in the group, so that it leaves `acked_by` on its linked peers at once, and on the others when they next link.

        A peer can lie, so the device's own operations in the group are first written to `dropped.*.ops` in its folder. So are those of every writer who is not linked, and so has not heard of the drop. The file has all that came before those in the group. It is an export file, which any follower of the group can import.
        If the device follows the group again, a write there gets `catching_up` until those are back, since it would fork the key. `--accept-old-disk` overrides that.

        The replica restarts and copies all that it keeps, so it needs that much free space, and other calls get `catching_up` meanwhile. A crash leaves the group whole or gone.
        **Positions start afresh:** an earlier bookmark is `not_found`, unless the log is the same up to there. Open `/v1/changes` again from 0.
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
      description: |
        `/console/` is the [web console](console.md). Its pages hold no data, and need no token. `/v1/logins` → `{"code"}` makes a code that
        works once, within five minutes. `/login` trades `{"code"}` for `{"token"}`. The console does that when it is opened as
        `/console/#code=CODE`, so that the token is never in a link. With `{"read_only": true}`, or if the caller has the read-only token, the code
        is traded for a read-only token. Either token ends with the run, since any user of the machine can take the port afterwards.
        If `--api` fixes the port, the answer also has `addr`, a second address of the API that is new in each run. Open the link there.
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/LoginRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Login"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/logins/secret:
    post:
      operationId: pageSecret
      summary: Get the secret with which an open page signs in again after a restart.
      description: |
        `POST /v1/logins/secret` → `{"secret"}` lets a page that stays open outlast a restart on the same address. The page must keep the secret in memory alone, and never send it. A 401 has the run's name in the header
        `Tidewatch-Run`. The HMAC-SHA-256 of that name under the secret, in hex, is a login code throughout that run, for a token of the same kind. `signIn` does all this.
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
      description: |
        `serve --app FOLDER` serves a [web app](apps.md) from `/`, to anyone. A path with no extension that names no file gets `index.html`.
        `tidewatch app` prints its one-time link.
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
      content: {application/json: {schema: {$ref: "#/components/schemas/Released"}}}
    Empty: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Empty"}}}}
    Login: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/NewLogin"}}}}
    Token: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
    Ready: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Ready"}}}}

  schemas:
    Hex: {type: string, pattern: "^[0-9a-f]{64}$", description: "A key, an id or a hash."}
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
    DecisionsLine:
      type: object
      properties:
        session: {type: string, description: "In the last line, the session's token as the job has left it."}
        progress: {$ref: "#/components/schemas/Progress"}
        result: {$ref: "#/components/schemas/DecisionsReport"}
        error: {$ref: "#/components/schemas/Error"}
    Namesakes:
      type: object
      required: [devices]
      properties:
        devices: {type: array, items: {allOf: [{$ref: "#/components/schemas/PartialNamesake"}, {required: [key, name]}]}}
    Bookmark:
      type: string
      pattern: "^[0-9]+-[0-9a-f]{16}$"
      description: A position, and a digest of the log up to there.

    # Authority
    Acted:
      description: All but op comes only from a dry run. Each list stops at 1,000 entries.
      allOf:
        - {$ref: "#/components/schemas/Written"}
        - {$ref: "#/components/schemas/PartialEffect"}
        - {type: object, properties: {dry_run: {type: boolean}}}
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

    # Files
    CSVLine:
      type: object
      properties:
        session: {type: string, description: "In the last line, the session's token as the job has left it."}
        progress: {$ref: "#/components/schemas/Progress"}
        error: {$ref: "#/components/schemas/Error"}
        result: {$ref: "#/components/schemas/CSVReport"}
    ImportLine:
      type: object
      properties:
        session: {type: string, description: "In the last line, the session's token as the job has left it."}
        progress: {$ref: "#/components/schemas/Progress"}
        result: {$ref: "#/components/schemas/ImportReport"}
        error: {$ref: "#/components/schemas/Error"}
    VerifyLine:
      type: object
      properties:
        session: {type: string, description: "In the last line, the session's token as the job has left it."}
        progress: {$ref: "#/components/schemas/Progress"}
        result: {$ref: "#/components/schemas/VerifyReport"}
        error: {$ref: "#/components/schemas/Error"}

    # The replica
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
    Token:
      type: object
      required: [token]
      properties:
        token: {type: string}

    # The rest is generated from the types in internal/api/described.go, by go generate ./apitype
    AcceptRequest:
      properties:
        op: {$ref: '#/components/schemas/Prefix'}
      type: object
      required: [op]
    Alert:
      properties:
        kind: {type: string, enum: [cannot_save, incomplete, upgrade_needed, disowned, still_member, suspended, forked, cancelled_work, expelled_work, disputed_cut, halted_group, unaccepted_grant, low_allowance, heavy_writer, carrier, older_peer, newer_peer, no_room, overdue_erasure, unerasable_values, confidential_values, disarmed_policy, failing_text, dropped_unique]}
        key: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`key` is the device that it is about, which may be this one.'}
        name: {type: string}
        enrolled_by: {$ref: '#/components/schemas/Hex'}
        enrolled_by_name: {type: string}
        message: {type: string, description: '`message` goes on from the device''s name: "has 2 branches: ...".'}
        command: {type: string, description: '`command` deals with it, on a device that outranks the other.'}
        op: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`op` made an unaccepted grant, and `enrolled_by` is then its author. See tidewatch.DB.Accept.'}
        since_ms: {type: integer, format: int64, description: '`since_ms` is the time of a disputed cut. A dry run of a move to that time lists the operations to look at.'}
      type: object
      required: [kind, key, message]
      description: An Alert is something that a person should look at.
    Allowance:
      properties:
        left: {type: integer, format: int64}
        each: {type: integer, format: int64, description: 'what one grant, or one top-up, gives'}
        reserve: {type: integer, format: int64, description: '`reserve` is how much of `left` only revocations may spend.'}
      type: object
      required: [left, each]
      description: An Allowance is what a device may still write, in bytes.
    Answer:
      properties:
        id: {type: string, description: '`id` names the call among its caller''s in the group. To ask again, make the same call with this id.'}
        state: {type: string, enum: [pending, confirmed, refused, undone]}
        reason: {type: string, description: '`reason` says why the call was refused: the text of the procedure''s RAISE, or the constraint that failed.'}
      type: object
      required: [id, state]
      description: An Answer is what has become of a call.
    AppointRequest:
      properties:
        group: {type: string, description: It may be left out if the database has one decider for all its rows.}
        decider: {$ref: '#/components/schemas/Prefix'}
        witness: {$ref: '#/components/schemas/Prefix'}
        force: {type: boolean, description: 'Go ahead without the last term''s devices, after witnessed decisions have been cancelled, or with a first appointment that is another device''s to make. Answers may then change.'}
      type: object
      required: [decider, witness]
    Appointed:
      properties:
        term: {type: integer, format: int64, description: '`term` counts the group''s appointments. It has not grown if the same two devices were at work already.'}
        revoked: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`revoked` lists the devices that have lost the deciders'' role in the group, since they were silent or had written what they should not.'}
        warning: {type: string}
      type: object
      required: [term, revoked]
      description: Appointed is the outcome of an Appointment.
    AskRequest:
      properties:
        key: {$ref: '#/components/schemas/Prefix'}
        to: {items: {$ref: '#/components/schemas/Prefix'}, type: array, maxItems: 32, description: 'The devices that are trusted to keep values, besides a founder who can act alone.'}
      type: object
      required: [key]
    AskedHub:
      properties:
        key: {$ref: '#/components/schemas/Hex'}
        failure: {type: string, description: '`failure` says why the hub has not answered. Its members may then have been in touch later than it seems.'}
      type: object
      required: [key]
      description: An AskedHub is one of those.
    AskedHubs:
      properties:
        hubs: {items: {$ref: '#/components/schemas/AskedHub'}, type: array}
      type: object
      required: [hubs]
      description: AskedHubs says which hubs were asked whom they have heard from.
    CSVReport:
      properties:
        rows: {type: integer, format: int64, description: in the file}
        saved: {type: integer, format: int64, description: '`saved` counts the rows that were inserted or updated.'}
        unchanged: {type: integer, format: int64, description: '`unchanged` counts the rows that the table had just so already, or that its schema ignores.'}
        operations: {type: integer, format: int64}
        failed: {type: integer, format: int64, description: '`failed` counts the rows that cannot be saved. If there are any, none is saved.'}
        problems: {items: {$ref: '#/components/schemas/LineProblem'}, type: array, description: 'the first 1,000 of those'}
        notes: {items: {$ref: '#/components/schemas/LineProblem'}, type: array, description: '`notes` says what was passed over, such as a title or a generated column. It stops at about 1,000.'}
      type: object
      required: [rows, saved, unchanged, operations, failed, problems, notes]
      description: A CSVReport is the outcome of importing rows.
    CallRequest:
      properties:
        procedure: {type: string}
        group: {type: string, description: It may be left out if the database has one decider for all its rows.}
        args: {additionalProperties: {$ref: '#/components/schemas/Value'}, type: object}
        id: {type: string, description: Up to 64 bytes that name the call among this device's in the group. By default it is random.}
        wait_ms: {type: integer, maximum: 60000, minimum: 0, format: int64, description: 'How long to wait for the answer. The default is 5,000.'}
        stale: {type: boolean, description: Save the call even while catching up.}
      type: object
      required: [procedure]
    Catalog:
      properties:
        tables: {items: {$ref: '#/components/schemas/Table'}, type: array}
        roles: {items: {$ref: '#/components/schemas/Role'}, type: array, description: 'the founder first, and each after those that grant it'}
        founders: {$ref: '#/components/schemas/Founders'}
      type: object
      required: [tables, roles, founders]
      description: A Catalog is the schema's outline, for programs that work on any database.
    Change:
      properties:
        position: {type: integer, format: int64, description: '`position` is that of the operation, or of the later one that cancels, revives or overwrites it.'}
        op: {$ref: '#/components/schemas/Hex'}
        author: {$ref: '#/components/schemas/Hex'}
        status: {$ref: '#/components/schemas/OpStatus'}
        overwritten: {type: boolean, description: '`overwritten` says that `op` is this device''s, and that the concurrent operation `by` has beaten some of what it wrote.'}
        by: {$ref: '#/components/schemas/Hex'}
        conflict: {type: string, description: '`conflict` says that a change of `op`, which is this device''s, has come to be listed in tidewatch_conflicts, with this id and this `kind`. See Go''s DB.Settle.'}
        kind: {type: string, enum: [stranded, barred, hidden, entered_again, saved_back, copied]}
        resume: {allOf: [{$ref: '#/components/schemas/Bookmark'}], description: '`resume` is what to give Go''s DB.ChangesFrom in order to go on after this change.'}
      type: object
      required: [position, op, author, status, resume]
      description: A Change says that an operation has become visible, or that something has become of an earlier one.
    Column:
      properties:
        name: {type: string}
        type: {type: string, enum: [INTEGER, REAL, TEXT, BLOB, COUNTER, ANY]}
        not_null: {type: boolean}
      type: object
      required: [name, type, not_null]
      description: A Column is one column of a table.
    Cut:
      properties:
        tips: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`tips` is the last operation that stays on each of the key''s branches. Pass it on as `tips`.'}
        disputed: {items: {$ref: '#/components/schemas/Entry'}, type: array, description: '`disputed` lists, for a cut by time, the operations that claim to be on one side of that time and were received on the other, earliest first. `tips` goes by receipt, since a thief can claim any time. Let a person choose the last to keep.'}
        last_sync_ms: {type: integer, format: int64, description: '`last_sync_ms` is the time of the key''s latest operation here, in Unix milliseconds, or zero if there is none. Unless `linked` is set, the device may have done more since, and every cut cancels that.'}
        linked: {type: boolean, description: '`linked` says that the device has answered during this dry run, and that all its work is here, with its values. It is never set for a key that has lost a grant, since no link carries cancelled work.'}
        bystanders: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`bystanders` lists the other members, present or former, that lose work since they have used a further grant from beyond the cut. If there are any, the revocation is refused unless it gives them as `bystanders`, or gives `cancel_bystanders`.'}
      type: object
      required: [tips, disputed, last_sync_ms, linked]
      description: A Cut is what a revocation would keep.
    DecidedGroup:
      properties:
        group: {type: string, description: It may be left out if the database has one decider for all its rows.}
      type: object
    DecisionsReport:
      properties:
        ok: {type: boolean}
        decisions: {type: integer, format: int64, description: that were replayed}
        undecided: {type: integer, format: int64, description: calls that have no decision here}
        problems: {items: {type: string}, type: array}
      type: object
      required: [ok, decisions, undecided, problems]
      description: A DecisionsReport is what a replay of a group's decisions has found.
    Effect:
      properties:
        revocations: {items: {$ref: '#/components/schemas/RevocationState'}, type: array, description: '`revocations` would begin or cease to stand. One that falls lets a key back in.'}
        grants: {items: {$ref: '#/components/schemas/GrantState'}, type: array}
        cancelled: {type: integer, format: int64, description: '`cancelled` and `revived` count the operations that would lose their effect, or regain it.'}
        revived: {type: integer, format: int64}
        cancelled_ops: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        revived_ops: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        changes_answers: {type: boolean, description: '`changes_answers` says that the action would unseat a decider or a witness, or cancel or revive a witnessed decision. It is then refused without change_answers.'}
        cut: {allOf: [{$ref: '#/components/schemas/Cut'}], description: '`cut` is what a revocation would keep.'}
        steps: {items: {type: string}, type: array, description: '`steps` is what a schema change does, in words.'}
        warning: {type: string, description: '`warning` says what else to know first, as that a revocation would keep less than was asked.'}
      type: object
      required: [revocations, grants, cancelled, revived, cancelled_ops, revived_ops]
      description: An Effect is what an Action would change.
    Enrolment:
      properties:
        db: {$ref: '#/components/schemas/Hex'}
        key: {$ref: '#/components/schemas/Hex'}
        role: {type: string}
        scope: {type: string}
        name: {type: string}
        op: {allOf: [{$ref: '#/components/schemas/Hex'}], description: that made the grant}
        warning: {type: string, description: '`warning` is set if the device replaces another, whose rows stay with the lost key.'}
      type: object
      required: [db, key, role, scope, op]
      description: An Enrolment is the grant that a ticket came to.
    Entry:
      properties:
        op: {$ref: '#/components/schemas/Hex'}
        author: {$ref: '#/components/schemas/Hex'}
        author_name: {type: string}
        seq: {type: integer, format: int64, description: its place on its author's chain}
        kind: {type: string, enum: [rows, grants, revocation, withdrawal, schema, merge, genesis, proof]}
        status: {$ref: '#/components/schemas/OpStatus'}
        position: {type: integer, format: int64}
        time_ms: {type: integer, format: int64, description: '`time_ms` is what the author claims, and may be anything. `received_ms` is when this replica saved it. Both are Unix milliseconds.'}
        received_ms: {type: integer, format: int64}
        summary: {type: string, description: 'one line, for people'}
      type: object
      required: [op, author, seq, kind, status, position, time_ms, received_ms, summary]
      description: An Entry is one line of the history.
    ExecuteRequest:
      properties:
        statements: {items: {$ref: '#/components/schemas/Statement'}, type: array}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
        stale: {type: boolean, description: 'Write while catching up, once that cannot fork this device''s chain.'}
      type: object
      required: [statements]
    Executed:
      properties:
        op: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`op` is null if no row was written.', nullable: true}
        rows_affected: {type: integer, format: int64}
        ops: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`ops` lists the operations of an Action, of which `op` is the last. A revocation across groups takes several, and so does a grant with a name.'}
        disputed: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`disputed` lists the operations of `disputed`, for a revocation by time.'}
        results: {items: {$ref: '#/components/schemas/StatementResult'}, type: array, description: '`results` has one entry for each statement given to Exec or Write.'}
        results_lost: {type: boolean, description: '`results_lost` is set, in place of `results`, for the retry of a write that was saved before the device was restored.'}
        warning: {type: string, description: '`warning` says so if a revocation kept less than was asked, or if a counter was saved back with its row at the value that it had, which is no recount.'}
      type: object
      required: [op, rows_affected]
    Explanation:
      properties:
        op: {$ref: '#/components/schemas/Hex'}
        author: {$ref: '#/components/schemas/Hex'}
        author_name: {type: string}
        seq: {type: integer, format: int64, description: its place on its author's chain}
        kind: {type: string, enum: [rows, grants, revocation, withdrawal, schema, merge, genesis, proof]}
        status: {$ref: '#/components/schemas/OpStatus'}
        position: {type: integer, format: int64}
        time_ms: {type: integer, format: int64, description: '`time_ms` is what the author claims, and may be anything. `received_ms` is when this replica saved it. Both are Unix milliseconds.'}
        received_ms: {type: integer, format: int64}
        summary: {type: string, description: 'one line, for people'}
        parents: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        reason: {type: string}
        acked_by: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        changes: {items: {$ref: '#/components/schemas/RowChange'}, type: array}
        grants: {items: {$ref: '#/components/schemas/Grant'}, type: array}
        revokes: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: the grants' ids}
        cut: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: the last operations that a revocation keeps}
        marks: {items: {$ref: '#/components/schemas/Mark'}, type: array}
        spares: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: 'the writes that a schema change lists, so as not to cancel them'}
        withdraws: {$ref: '#/components/schemas/Hex'}
        schema: {type: string}
        founders: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        threshold: {type: integer, format: int64}
        chains: {items: {items: {$ref: '#/components/schemas/GrantState'}, type: array}, type: array, description: '`chains` has, for each grant that it uses, that grant, the one that it was made under, and so on up to the founders''.'}
        by: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`by` is the revocation, withdrawal or schema change that `reason` speaks of.'}
      type: object
      required: [op, author, seq, kind, status, position, time_ms, received_ms, summary, parents, reason, acked_by, chains]
      description: An Explanation is an Op, what it did, and by whose authority.
    Founders:
      properties:
        keys: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        retired: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: none can be a founder again}
        threshold: {type: integer, format: int64, description: how many of `keys` must sign}
      type: object
      required: [keys, retired, threshold]
      description: Founders says who may sign as the founders.
    FoundersRequest:
      properties:
        retire: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        add: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        dry_run: {type: boolean, description: 'Say what would happen, and write nothing.'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      required: [add]
    Grant:
      properties:
        key: {$ref: '#/components/schemas/Hex'}
        role: {type: string}
        scope: {type: string, description: '"*" is every scope'}
        name: {type: string, description: what to call the device}
        replaces: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`replaces`, if set, is a lost device whose identity the key inherits: author() then means on the new device what it meant on the lost one. The role must be REPLACEABLE, unless the founders make the grant. Nothing is revoked.'}
      type: object
      required: [key, role, scope]
      description: A Grant gives a device a role within a scope.
    GrantRequest:
      properties:
        key: {$ref: '#/components/schemas/Prefix'}
        role: {type: string}
        scope: {type: string}
        name: {type: string, description: What to call the device.}
        replaces: {allOf: [{$ref: '#/components/schemas/Prefix'}], description: 'A lost device, whose identity the key inherits.'}
        grants: {items: {$ref: '#/components/schemas/NewGrant'}, type: array}
        dry_run: {type: boolean, description: 'Say what would happen, and write nothing.'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      description: A GrantRequest has one grant as key, role and scope, or several as grants.
    GrantState:
      properties:
        id: {$ref: '#/components/schemas/Hex'}
        key: {$ref: '#/components/schemas/Hex'}
        role: {type: string}
        scope: {type: string, description: '"*" is every scope'}
        name: {type: string, description: what to call the device}
        replaces: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`replaces`, if set, is a lost device whose identity the key inherits: author() then means on the new device what it meant on the lost one. The role must be REPLACEABLE, unless the founders make the grant. Nothing is revoked.'}
        op: {allOf: [{$ref: '#/components/schemas/Hex'}], description: that made it}
        granter: {$ref: '#/components/schemas/Hex'}
        status: {type: string, enum: [live, revoked, cancelled, renewed], description: 'live, revoked or cancelled; or renewed, in the dry run of a renewal'}
      type: object
      required: [id, key, role, scope, op, granter, status]
      description: A GrantState is a grant and the verdict on it.
    HandOverRequest:
      properties:
        to: {items: {$ref: '#/components/schemas/Prefix'}, type: array, maxItems: 32, description: 'The devices that are trusted to keep values, besides a founder who can act alone.'}
        abandon_values: {type: boolean, description: Give the values up without asking anybody.}
      type: object
      description: A HandOverRequest names keepers by their keys, or by prefixes of those.
    HandedOver:
      properties:
        may_wipe: {type: boolean}
        reason: {type: string, description: '`reason` says why the device must not be wiped yet, or is empty.'}
      type: object
      required: [may_wipe]
      description: HandedOver says whether a revoked device has handed over all its values.
    History:
      properties:
        writes: {items: {$ref: '#/components/schemas/RowWrite'}, type: array}
      type: object
      required: [writes]
      description: A History is the answer of GET /v1/history.
    Holdings:
      properties:
        heads: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        tips: {items: {$ref: '#/components/schemas/Tip'}, type: array}
        checkpoints: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`checkpoints` are earlier operations, for an exporter that lacks the tips.'}
        key: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`key` is whose the holdings say that they are. An export for another device is refused.'}
        credentials: {items: {type: string, format: byte}, type: array, description: '`credentials` show that the key has a grant, to an exporter that does not follow the group in which that was made.'}
        missing_values: {items: {type: string}, type: array, description: '`missing_values` has the tags of erasable values that the replica''s rows name and that it lacks. The export has those that the exporter holds.'}
        without_lost_values: {type: boolean, description: '`without_lost_values` lets an export succeed though the exporter lacks some of its own erasable values, or finds one damaged. The file lists them.'}
      type: object
      description: 'Holdings says what a replica has: these operations, and so their ancestors.'
    ImportReport:
      properties:
        imported: {type: integer, format: int64}
        known: {type: integer, format: int64, description: already here}
        refused: {type: integer, format: int64, description: 'badly signed, invalid, or short of a parent'}
        refusals: {items: {$ref: '#/components/schemas/Refusal'}, type: array, description: '`refusals` says why, for the first 1,000.'}
        warning: {type: string, description: '`warning` says where the file''s writer has stated that it lacks operations, if this replica lacks them too. It also counts the erasable values that the rows name and that the replica still lacks.'}
        values: {type: integer, format: int64, description: '`values` counts the erasable values that were new here. `values_skipped` counts those that this device has erased, and those that a quota kept out, which fail the import.'}
        values_skipped: {type: integer, format: int64}
      type: object
      required: [imported, known, refused, refusals]
      description: An ImportReport accounts for every operation in a file.
    Invitation:
      properties:
        id: {$ref: '#/components/schemas/Hex'}
        ticket: {type: string}
        expires: {type: string, format: date-time}
        addrs: {items: {type: string}, type: array}
        affords: {type: integer, format: int64, description: '`affords` is how many such devices the inviter''s allowance can pay for, if there is a limit.'}
        qr: {items: {type: string}, type: array, description: '`qr` is the ticket''s code, if it was asked for: rows in which 1 is dark.'}
      type: object
      required: [id, ticket, expires, addrs]
    InviteRequest:
      properties:
        role: {type: string}
        scope: {type: string}
        name: {type: string, description: 'For the new device. On a ticket for several, each may ask for its own instead.'}
        label: {type: string, description: For the inviter's list.}
        uses: {type: integer, maximum: 1000, minimum: 1, format: int64, description: 'How many devices may join with the ticket: one by default.'}
        as: {allOf: [{$ref: '#/components/schemas/Prefix'}], description: 'A member, for a further device of its owner. The ticket has all the member''s roles, unless it names one.'}
        seconds: {type: integer, format: int64, description: 'How long the ticket works: an hour by default, and at most 30 days.'}
        addrs: {items: {type: string}, type: array, description: Where this replica can be reached. The default is where it listens.}
        qr: {type: boolean, description: Also give the ticket as a code to scan.}
      type: object
      description: An InviteRequest needs role and scope, unless it has as.
    Invites:
      properties:
        invites: {items: {$ref: '#/components/schemas/IssuedTicket'}, type: array}
      type: object
      required: [invites]
      description: Invites is the answer of GET /v1/invites.
    IssuedTicket:
      properties:
        id: {$ref: '#/components/schemas/Hex'}
        label: {type: string}
        role: {type: string}
        scope: {type: string}
        name: {type: string}
        uses: {type: integer, format: int64}
        joined: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: the devices that have used it}
        issued: {type: string, format: date-time}
        expires: {type: string, format: date-time}
        status: {type: string, enum: [open, used, expired, void], description: 'open, used, expired or void'}
      type: object
      required: [id, label, role, scope, name, uses, joined, issued, expires, status]
      description: An IssuedTicket is what an inviter remembers of a ticket, which is all but its secret.
    JoinRequest:
      properties:
        ticket: {type: string}
        name: {type: string, description: 'What to call this device, unless the inviter has named it.'}
        addrs: {items: {type: string}, type: array, description: These replace the ticket's.}
      type: object
      required: [ticket]
    LineProblem:
      properties:
        line: {type: integer, format: int64}
        message: {type: string}
      type: object
      required: [line, message]
      description: A LineProblem says what is wrong with the row that starts at a line of a file.
    LogPage:
      properties:
        ops: {items: {$ref: '#/components/schemas/Entry'}, type: array}
        next: {type: integer, format: int64, description: '`next` is the Before that gives the following page, or 0 at the end. A page may be short, even empty, without being the last.'}
      type: object
      required: [ops, next]
      description: A LogPage is part of the history, newest first.
    LoginRequest:
      properties:
        read_only: {type: boolean, description: The code is traded for a token that only reads.}
      type: object
    Mark:
      properties:
        group: {type: string}
        author: {$ref: '#/components/schemas/Hex'}
        seq: {type: integer, format: int64}
        op: {$ref: '#/components/schemas/Hex'}
      type: object
      required: [group, author, seq, op]
      description: A Mark names an operation in a group, which a revocation or a schema change spares with all before it.
    MigrateRequest:
      properties:
        schema: {type: string}
        based_on: {type: string, description: The text that GET gave. The call is refused if the schema has changed since.}
        dry_run: {type: boolean, description: 'Say what would happen, and write nothing.'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      required: [schema]
    MoveRequest:
      properties:
        key: {allOf: [{$ref: '#/components/schemas/Prefix'}], description: Any of the person's devices.}
        from: {type: string}
        to: {type: string}
        role: {type: string, description: Move only this role.}
        cancel_unsent: {type: boolean, description: 'Go ahead although a device is not linked, and cancel any work in the old scope that it has not sent. Without it, that is refused.'}
        change_answers: {type: boolean, description: 'Go ahead although this unseats a decider or a witness. Without it, that is refused.'}
        dry_run: {type: boolean, description: 'Say what would happen, and write nothing.'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      required: [key, from, to]
      description: A MoveRequest gives each of a person's devices its roles in another scope, and ends its grants in the first.
    NamedRole:
      properties:
        role: {type: string, description: 'The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two.'}
        scope: {type: string, description: The one scope. A renewal needs it only if the device has the role in several.}
      type: object
      description: NamedRole is the one role that a renewal or a revocation is for, if it names any.
    Namesake:
      properties:
        key: {$ref: '#/components/schemas/Hex'}
        name: {type: string}
        role: {type: string}
        scope: {type: string}
        status: {type: string, enum: [live, revoked, cancelled], description: 'of the grant: live, revoked or cancelled'}
        named_by: {$ref: '#/components/schemas/Hex'}
        asked: {type: boolean, description: '`asked` is set if the device chose the name itself, when it joined with a ticket, or if it replaces a device whose name was not the replacer''s choice.'}
        partial: {type: boolean, description: '`partial` is set if this replica lacks a group that it manages, where another device may bear the name.'}
      type: object
      required: [key, name, role, scope, status, named_by, asked]
      description: A Namesake is a device that bears a name under one of its grants.
    NetworkRequest:
      properties:
        paused: {type: boolean, description: 'Close every link, as an app should on going into the background.'}
        metered: {type: boolean, description: 'Leave relaying to the peers, since the link is paid for by the byte.'}
        battery_low: {type: boolean, description: 'Leave relaying to the peers, since the battery is low.'}
      type: object
      minProperties: 1
      description: A NetworkRequest changes only what it mentions.
    NewGrant:
      properties:
        key: {$ref: '#/components/schemas/Prefix'}
        role: {type: string}
        scope: {type: string}
        name: {type: string, description: What to call the device.}
        replaces: {allOf: [{$ref: '#/components/schemas/Prefix'}], description: 'A lost device, whose identity the key inherits.'}
      type: object
      required: [key, role, scope]
    NewLogin:
      properties:
        code: {type: string}
        addr: {type: string, description: '`addr` is where a link should lead, if the API''s own port is fixed. Whoever had that port before this run can have left a script in the browser, which would get a link''s code.'}
      type: object
      required: [code]
    Op:
      properties:
        op: {$ref: '#/components/schemas/Hex'}
        author: {$ref: '#/components/schemas/Hex'}
        author_name: {type: string}
        seq: {type: integer, format: int64, description: its place on its author's chain}
        kind: {type: string, enum: [rows, grants, revocation, withdrawal, schema, merge, genesis, proof]}
        status: {$ref: '#/components/schemas/OpStatus'}
        position: {type: integer, format: int64}
        time_ms: {type: integer, format: int64, description: '`time_ms` is what the author claims, and may be anything. `received_ms` is when this replica saved it. Both are Unix milliseconds.'}
        received_ms: {type: integer, format: int64}
        summary: {type: string, description: 'one line, for people'}
        parents: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        reason: {type: string, description: 'why it is cancelled, or why a revocation does not stand'}
        acked_by: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: the direct peers that have said that they saved it}
      type: object
      required: [op, author, seq, kind, status, position, time_ms, received_ms, summary, parents, reason, acked_by]
      description: An Op is an operation, and where it stands on this replica.
    PartialEffect:
      properties:
        revocations: {items: {$ref: '#/components/schemas/RevocationState'}, type: array, description: '`revocations` would begin or cease to stand. One that falls lets a key back in.'}
        grants: {items: {$ref: '#/components/schemas/GrantState'}, type: array}
        cancelled: {type: integer, format: int64, description: '`cancelled` and `revived` count the operations that would lose their effect, or regain it.'}
        revived: {type: integer, format: int64}
        cancelled_ops: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        revived_ops: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        changes_answers: {type: boolean, description: '`changes_answers` says that the action would unseat a decider or a witness, or cancel or revive a witnessed decision. It is then refused without change_answers.'}
        cut: {allOf: [{$ref: '#/components/schemas/Cut'}], description: '`cut` is what a revocation would keep.'}
        steps: {items: {type: string}, type: array, description: '`steps` is what a schema change does, in words.'}
        warning: {type: string, description: '`warning` says what else to know first, as that a revocation would keep less than was asked.'}
      type: object
    PartialNamesake:
      properties:
        key: {$ref: '#/components/schemas/Hex'}
        name: {type: string}
        role: {type: string}
        scope: {type: string}
        status: {type: string, enum: [live, revoked, cancelled], description: 'of the grant: live, revoked or cancelled'}
        named_by: {$ref: '#/components/schemas/Hex'}
        asked: {type: boolean, description: '`asked` is set if the device chose the name itself, when it joined with a ticket, or if it replaces a device whose name was not the replacer''s choice.'}
        partial: {type: boolean, description: '`partial` is set if this replica lacks a group that it manages, where another device may bear the name.'}
      type: object
    Partition:
      properties:
        group: {type: string, description: null for the root, nullable: true}
        state_hash: {$ref: '#/components/schemas/Hex'}
        position: {type: integer, format: int64, description: its visible operations}
        synced: {type: boolean}
      type: object
      required: [group, position, synced]
      description: A Partition is the root, or one group that the replica follows.
    Peer:
      properties:
        key: {$ref: '#/components/schemas/Hex'}
        name: {type: string}
        addr: {type: string}
        bytes_in: {type: integer, format: int64}
        bytes_out: {type: integer, format: int64}
        relayed: {type: boolean}
        member: {type: boolean, description: it may read here}
        caught_up: {type: boolean, description: this replica has had all that it had on connecting}
        behind: {type: integer, format: int64, description: about how many of its operations this replica lacks}
        lacks: {type: integer, format: int64, description: about how many of this replica's operations it has yet to save}
        rules: {type: integer, format: int64, description: the highest rules number that its build has}
        refusal: {type: string, description: '`refusal` is why it does not let this replica read.'}
      type: object
      required: [key, addr, bytes_in, bytes_out, relayed, member, caught_up, behind, lacks, rules]
      description: A Peer is a device that this one has a link to.
    PeerRequest:
      properties:
        addr: {type: string, description: 'HOST:PORT, KEY@HOST:PORT or a multiaddr.'}
      type: object
      required: [addr]
    Person:
      properties:
        acts_as: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`acts_as` is what author() gives there: the key of the person''s first device.'}
        devices: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`devices` lists the members that were enrolled as the person, or made so by this device or the founders.'}
        doubtful: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`doubtful` lists other members with a live grant to act as the person. A thief may have planted that on an honest device.'}
      type: object
      required: [acts_as, devices, doubtful]
      description: A Person is the devices on which author() gives the same.
    Progress:
      properties:
        ops: {type: integer, format: int64, description: dealt with so far}
        fraction: {type: number, description: '`fraction` runs from 0 to 1. It and `seconds_left` are 0 if the job''s size is unknown.'}
        seconds_left: {type: number}
      type: object
      required: [ops, fraction, seconds_left]
      description: Progress is how far a long job has come.
    Proposal:
      properties:
        file: {type: string, format: byte, description: to pass from one founder to the next}
        op: {$ref: '#/components/schemas/Hex'}
        db: {$ref: '#/components/schemas/Hex'}
        signers: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        need: {type: integer, format: int64, description: 'how many founders must sign, where that is known'}
        warning: {type: string, description: 'if it does less than was asked, or has not been checked'}
        parents: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: A policy change cancels the forbidden writes that it neither descends from nor marks.}
        depth: {type: integer, format: int64, description: the length of the longest path to it from the genesis}
        group: {type: string, description: 'in which it acts, unless that is the root'}
        changes: {items: {$ref: '#/components/schemas/RowChange'}, type: array}
        grants: {items: {$ref: '#/components/schemas/Grant'}, type: array}
        revokes: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: the grants' ids}
        cut: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: the last operations that a revocation keeps}
        marks: {items: {$ref: '#/components/schemas/Mark'}, type: array}
        spares: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: 'the writes that a schema change lists, so as not to cancel them'}
        withdraws: {$ref: '#/components/schemas/Hex'}
        schema: {type: string}
        founders: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        threshold: {type: integer, format: int64}
      type: object
      required: [file, op, db, signers, parents, depth]
      description: A Proposal is an Action that is gathering the founders' signatures.
    ProposeRequest:
      properties:
        grants: {items: {$ref: '#/components/schemas/NewGrant'}, type: array}
        revoke: {$ref: '#/components/schemas/Revocation'}
        withdraw: {$ref: '#/components/schemas/Prefix'}
        schema: {type: string}
        founders: {$ref: '#/components/schemas/Succession'}
      type: object
      description: A ProposeRequest has exactly one field.
    QueryRequest:
      properties:
        sql: {type: string}
        params: {$ref: '#/components/schemas/Params'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        stale: {type: boolean, description: 'Read at once, even while catching up.'}
        at: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: 'A past view, of these operations and their ancestors.'}
        from: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The past view is judged by the revocations among these operations and their ancestors.}
      type: object
      required: [sql]
    Refusal:
      properties:
        op: {$ref: '#/components/schemas/Hex'}
        reason: {type: string}
      type: object
      required: [op, reason]
      description: A Refusal says why an operation was not imported.
    Released:
      properties:
        released: {type: integer, format: int64}
        kept: {type: integer, format: int64}
      type: object
      required: [released, kept]
      description: Released counts the copies of values that a device has deleted, and those that it had to keep since no trusted keeper has confirmed them.
    RenameRequest:
      properties:
        key: {$ref: '#/components/schemas/Prefix'}
        name: {type: string}
        dry_run: {type: boolean, description: 'Say what would happen, and write nothing.'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      required: [key, name]
    ReplaceRequest:
      properties:
        key: {$ref: '#/components/schemas/Prefix'}
        role: {type: string, description: 'The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two.'}
        scope: {type: string, description: The one scope. A renewal needs it only if the device has the role in several.}
        tips: {items: {$ref: '#/components/schemas/Prefix'}, type: array, description: The tips of a dry run's cut. They keep just what that showed.}
        bystanders: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: 'The bystanders of that dry run. If the cut has come to cancel another member''s work too, it is refused.'}
        keep_through: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: 'Keep these operations of the key''s, and all that it had written before them.'}
        since: {type: string, format: date-time, description: Keep what this replica had received by then.}
        keep_none: {type: boolean, description: Keep nothing.}
        keep_all: {type: boolean, description: 'Keep all that is here now, as for someone who is leaving.'}
        keep_live: {type: boolean, description: 'Keep all that is here now, but for work that is cancelled already. If there is such work, `keep_all` is refused.'}
        keep_cancelled: {type: boolean, description: 'Keep all that is here now, with work that is cancelled already, which comes back if the earlier revocation is withdrawn.'}
        cancel_unordered: {type: boolean, description: 'With `keep_through`, cancel work that may be earlier, where the revocation would otherwise be refused.'}
        cancel_bystanders: {type: boolean, description: 'Also cancel the work of other keys that stay members, where the revocation would otherwise be refused.'}
        change_answers: {type: boolean, description: 'Go ahead although this unseats a decider or a witness, or cancels or revives a witnessed decision. Without it, that is refused.'}
        abandon_values: {type: boolean, description: 'With `keep_all`, `keep_live` or `keep_cancelled`, leave out the warning that the device may have the last copies of erasable values.'}
        partial: {type: boolean, description: 'Go ahead although this device has left out a group that it manages, where the key may keep a grant, or cannot pay to name all the key''s cancelled grants. Without it, that is refused.'}
        move: {type: boolean, description: Replace the cut of the key's standing revocations with this one.}
        seconds: {type: integer, format: int64, description: 'How long the ticket works: an hour by default, and at most 30 days.'}
        addrs: {items: {type: string}, type: array, description: Where this replica can be reached. The default is where it listens.}
        qr: {type: boolean, description: Also give the ticket as a code to scan.}
        dry_run: {type: boolean, description: 'Say what would happen, and write nothing.'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      required: [key]
    Revocation:
      properties:
        key: {$ref: '#/components/schemas/Prefix'}
        role: {type: string, description: 'The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two.'}
        scope: {type: string, description: The one scope. A renewal needs it only if the device has the role in several.}
        tips: {items: {$ref: '#/components/schemas/Prefix'}, type: array, description: The tips of a dry run's cut. They keep just what that showed.}
        bystanders: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: 'The bystanders of that dry run. If the cut has come to cancel another member''s work too, it is refused.'}
        keep_through: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: 'Keep these operations of the key''s, and all that it had written before them.'}
        since: {type: string, format: date-time, description: Keep what this replica had received by then.}
        keep_none: {type: boolean, description: Keep nothing.}
        keep_all: {type: boolean, description: 'Keep all that is here now, as for someone who is leaving.'}
        keep_live: {type: boolean, description: 'Keep all that is here now, but for work that is cancelled already. If there is such work, `keep_all` is refused.'}
        keep_cancelled: {type: boolean, description: 'Keep all that is here now, with work that is cancelled already, which comes back if the earlier revocation is withdrawn.'}
        cancel_unordered: {type: boolean, description: 'With `keep_through`, cancel work that may be earlier, where the revocation would otherwise be refused.'}
        cancel_bystanders: {type: boolean, description: 'Also cancel the work of other keys that stay members, where the revocation would otherwise be refused.'}
        change_answers: {type: boolean, description: 'Go ahead although this unseats a decider or a witness, or cancels or revives a witnessed decision. Without it, that is refused.'}
        abandon_values: {type: boolean, description: 'With `keep_all`, `keep_live` or `keep_cancelled`, leave out the warning that the device may have the last copies of erasable values.'}
        partial: {type: boolean, description: 'Go ahead although this device has left out a group that it manages, where the key may keep a grant, or cannot pay to name all the key''s cancelled grants. Without it, that is refused.'}
        move: {type: boolean, description: Replace the cut of the key's standing revocations with this one.}
      type: object
      required: [key]
      description: A Revocation has exactly one of tips, keep_through, since, keep_none, keep_all, keep_live and keep_cancelled.
    RevocationState:
      properties:
        op: {$ref: '#/components/schemas/Hex'}
        author: {$ref: '#/components/schemas/Hex'}
        keys: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: whose grants it ends}
        status: {type: string, enum: [live, withdrawn, cancelled]}
      type: object
      required: [op, author, keys, status]
      description: A RevocationState is a revocation and the verdict on it.
    RevokeRequest:
      properties:
        key: {$ref: '#/components/schemas/Prefix'}
        role: {type: string, description: 'The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two.'}
        scope: {type: string, description: The one scope. A renewal needs it only if the device has the role in several.}
        tips: {items: {$ref: '#/components/schemas/Prefix'}, type: array, description: The tips of a dry run's cut. They keep just what that showed.}
        bystanders: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: 'The bystanders of that dry run. If the cut has come to cancel another member''s work too, it is refused.'}
        keep_through: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: 'Keep these operations of the key''s, and all that it had written before them.'}
        since: {type: string, format: date-time, description: Keep what this replica had received by then.}
        keep_none: {type: boolean, description: Keep nothing.}
        keep_all: {type: boolean, description: 'Keep all that is here now, as for someone who is leaving.'}
        keep_live: {type: boolean, description: 'Keep all that is here now, but for work that is cancelled already. If there is such work, `keep_all` is refused.'}
        keep_cancelled: {type: boolean, description: 'Keep all that is here now, with work that is cancelled already, which comes back if the earlier revocation is withdrawn.'}
        cancel_unordered: {type: boolean, description: 'With `keep_through`, cancel work that may be earlier, where the revocation would otherwise be refused.'}
        cancel_bystanders: {type: boolean, description: 'Also cancel the work of other keys that stay members, where the revocation would otherwise be refused.'}
        change_answers: {type: boolean, description: 'Go ahead although this unseats a decider or a witness, or cancels or revives a witnessed decision. Without it, that is refused.'}
        abandon_values: {type: boolean, description: 'With `keep_all`, `keep_live` or `keep_cancelled`, leave out the warning that the device may have the last copies of erasable values.'}
        partial: {type: boolean, description: 'Go ahead although this device has left out a group that it manages, where the key may keep a grant, or cannot pay to name all the key''s cancelled grants. Without it, that is refused.'}
        move: {type: boolean, description: Replace the cut of the key's standing revocations with this one.}
        dry_run: {type: boolean, description: 'Say what would happen, and write nothing.'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      required: [key]
    Role:
      properties:
        name: {type: string}
        granted_by: {items: {type: string}, type: array}
      type: object
      required: [name, granted_by]
      description: A Role is a rank, and the roles directly above it.
    RowChange:
      properties:
        table: {type: string}
        verb: {type: string, enum: [insert, update, delete]}
        row: {items: {$ref: '#/components/schemas/Value'}, type: array, description: the primary key}
        sets: {items: {$ref: '#/components/schemas/Set'}, type: array}
        marker: {type: boolean, description: '`marker` says that the change writes nothing: it is a copy of the one that its operation settles.'}
      type: object
      required: [table, verb, row, sets]
      description: A RowChange is what an operation did to one row.
    RowEvent:
      properties:
        kind: {type: string, enum: [reset, resumed, create, drop, insert, update, delete, mark]}
        table: {allOf: [{$ref: '#/components/schemas/Table'}], description: '`table` comes with each event that concerns one.'}
        rows: {items: {items: {$ref: '#/components/schemas/Value'}, type: array}, type: array, description: '`rows` has whole rows, in the order of the table''s columns.'}
        keys: {items: {items: {$ref: '#/components/schemas/Value'}, type: array}, type: array, description: '`keys` has primary keys, in the order of the table''s key.'}
        mark: {$ref: '#/components/schemas/RowMark'}
      type: object
      required: [kind]
      description: A RowEvent is one step of a stream of rows.
    RowMark:
      properties:
        resume: {type: string, description: '`resume` is what a later stream takes, to go on from here.'}
        position: {type: integer, format: int64, description: '`position` counts the operations that were visible.'}
        synced: {type: boolean, description: '`synced`, `groups` and `unsynced_groups` say what the tables cover, as they do in a query''s answer.'}
        groups: {items: {type: string}, type: array}
        unsynced_groups: {items: {type: string}, type: array}
      type: object
      required: [resume, position, synced]
      description: A RowMark is a point at which a copy equals the replica's tables.
    RowSet:
      properties:
        column: {type: string}
        value: {$ref: '#/components/schemas/Value'}
        add: {type: boolean, description: '`value` was added to a counter'}
        won: {type: boolean, description: 'it is the column''s value, or an addition that counts toward it'}
      type: object
      required: [column, value, won]
      description: A RowSet is what a write did to one column.
    RowWrite:
      properties:
        op: {$ref: '#/components/schemas/Hex'}
        author: {$ref: '#/components/schemas/Hex'}
        author_name: {type: string}
        seq: {type: integer, format: int64, description: its place on its author's chain}
        kind: {type: string, enum: [rows, grants, revocation, withdrawal, schema, merge, genesis, proof]}
        status: {$ref: '#/components/schemas/OpStatus'}
        position: {type: integer, format: int64}
        time_ms: {type: integer, format: int64, description: '`time_ms` is what the author claims, and may be anything. `received_ms` is when this replica saved it. Both are Unix milliseconds.'}
        received_ms: {type: integer, format: int64}
        summary: {type: string, description: 'one line, for people'}
        verb: {type: string, enum: [insert, update, delete]}
        won: {type: boolean, description: it is the insert or delete that decides whether the row exists}
        sets: {items: {$ref: '#/components/schemas/RowSet'}, type: array}
      type: object
      required: [op, author, seq, kind, status, position, time_ms, received_ms, summary, verb, won, sets]
      description: A RowWrite is one write to a row, and whether it still counts.
    Rows:
      properties:
        columns: {items: {type: string}, type: array}
        rows: {items: {items: {$ref: '#/components/schemas/Value'}, type: array}, type: array}
        position: {type: integer, format: int64, description: '`position` counts the operations that were visible.'}
        synced: {type: boolean, description: '`synced` is true while the replica has a link to a member that it has caught up with. With groups, it needs one for each group that it follows, unless it follows all.'}
        groups: {items: {type: string}, type: array, description: '`groups` is the groups whose rows the answer covers, or just "*" for all. It is absent in a database without groups. Any other group reads as empty, or as it was when last followed.'}
        unsynced_groups: {items: {type: string}, type: array, description: '`unsynced_groups` is those of them whose rows may be out of date or missing.'}
      type: object
      required: [columns, rows, position, synced]
      description: Rows is a query's answer, from one snapshot.
    RowsChange:
      properties:
        added: {items: {items: {$ref: '#/components/schemas/Value'}, type: array}, type: array}
        removed: {items: {items: {$ref: '#/components/schemas/Value'}, type: array}, type: array}
        order: {items: {items: {type: integer, format: int64}, type: array, maxItems: 2, minItems: 2}, type: array, description: '`order` is the new answer, as runs of [start, length] in the old rows followed by the added ones.'}
        position: {type: integer, format: int64}
        synced: {type: boolean}
        groups: {items: {type: string}, type: array}
        unsynced_groups: {items: {type: string}, type: array}
      type: object
      required: [added, removed, order, position, synced]
    SchemaText:
      properties:
        schema: {type: string}
      type: object
      required: [schema]
    Set:
      properties:
        column: {type: string}
        value: {$ref: '#/components/schemas/Value'}
        add: {type: boolean, description: '`value` was added to a counter'}
      type: object
      required: [column, value]
      description: A Set is what a change did to one column.
    SettleRequest:
      properties:
        conflict: {type: string, description: The conflict's id. The part before the dot may be a prefix.}
        decision: {type: string, enum: [apply, dismiss]}
        row: {items: {$ref: '#/components/schemas/Value'}, type: array, description: 'The primary key of the row that a stranded write is applied to, if that is not its own.'}
        set: {additionalProperties: {$ref: '#/components/schemas/Value'}, type: object, description: Values that replace those of a stranded write or of a hidden row.}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      required: [conflict, decision]
    Statement:
      properties:
        sql: {type: string}
        params: {$ref: '#/components/schemas/Params'}
      type: object
      required: [sql]
    StatementResult:
      properties:
        columns: {items: {type: string}, type: array}
        rows: {items: {items: {$ref: '#/components/schemas/Value'}, type: array}, type: array}
        rows_affected: {type: integer, format: int64, description: '`rows_affected` leaves out what triggers and foreign keys did, as SQLite does.'}
        last_insert_id: {type: integer, format: int64, description: '`last_insert_id` is the INTEGER PRIMARY KEY of the last row that it inserted, or null.', nullable: true}
      type: object
      required: [columns, rows, rows_affected, last_insert_id]
      description: A StatementResult is what one statement returned and did.
    Status:
      properties:
        db: {$ref: '#/components/schemas/Hex'}
        key: {$ref: '#/components/schemas/Hex'}
        acts_as: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`acts_as` is what author() gives on this device: its key, or the key that it has inherited from a lost device.'}
        name: {type: string}
        home: {type: string, description: '`home` is the scope that this device was enrolled for, whatever grants a thief has added: that of its last ticket, or else of its first write, or else of a grant from the founders. It is empty if there is none of these. Once the device has left that scope, `home` is the scope of the live grants that it has accepted, or empty if they have several.'}
        ready: {type: boolean, description: '`ready` says that it answers reads and writes.'}
        synced: {type: boolean, description: '`synced` is true while it has a link to a member that it has caught up with.'}
        reason: {type: string, description: '`reason` says why it is not ready, or that it lacks what was cut from a damaged log.'}
        position: {type: integer, format: int64, description: visible operations}
        cancelled: {type: integer, format: int64, description: those of them that have no effect}
        waiting: {type: integer, format: int64, description: 'saved, and not visible yet'}
        orphans: {type: integer, format: int64, description: 'held in memory, short of a parent'}
        heads: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        state_hash: {$ref: '#/components/schemas/Hex'}
        rebuilding: {type: boolean, description: '`rebuilding` is set while tables are rebuilt after a change of the schema. The state hashes may be unknown until that ends, and are then left out.'}
        partitions: {items: {$ref: '#/components/schemas/Partition'}, type: array, description: '`partitions` is the root and then the followed groups, if the database has groups. `state_hash` covers them all.'}
        behind: {type: integer, format: int64, description: '`behind` is about how many operations the peers have that this replica lacks, and `seconds_left` how long they will take at the recent pace, or 0.'}
        seconds_left: {type: number}
        limited_by: {type: string, enum: [processor, disk, link], description: '`limited_by` is processor, disk or link while the replica is not keeping up. `lag_ms` is then about how long operations wait between being announced here and being taken in.'}
        lag_ms: {type: integer, format: int64}
        unacknowledged: {type: integer, format: int64, description: '`unacknowledged` counts this device''s operations that no peer has said that it saved.'}
        values: {allOf: [{$ref: '#/components/schemas/ValueStatus'}], description: '`values` is absent if the database has no erasable values.'}
        last_sync_ms: {type: integer, format: int64, description: '`last_sync_ms` is when `synced` was last true, in Unix milliseconds, or null if it never was.', nullable: true}
        rules: {type: integer, format: int64, description: '`rules` is the database''s rules number. `upgrade_needed` says that this build lacks those rules, and so takes nothing more from its peers.'}
        upgrade_needed: {type: boolean}
        allowance: {allOf: [{$ref: '#/components/schemas/Allowance'}], description: '`allowance` is null if this device has no limit. In a large database, it and the next two may be some seconds old.', nullable: true}
        alerts: {items: {$ref: '#/components/schemas/Alert'}, type: array, description: the gravest first}
        writers: {items: {$ref: '#/components/schemas/Writer'}, type: array, description: the few that write most}
        metered: {type: boolean, description: '`metered` and `battery_low` are what the app has said, by tidewatch.DB.SetMetered and tidewatch.DB.SetBatteryLow.'}
        battery_low: {type: boolean}
        paused: {type: boolean, description: it is off the network on purpose}
        addrs: {items: {type: string}, type: array, description: where peers can reach it; none while paused}
        peers: {items: {$ref: '#/components/schemas/Peer'}, type: array}
        forked: {items: {$ref: '#/components/schemas/Hex'}, type: array}
      type: object
      required: [db, key, acts_as, ready, synced, position, cancelled, waiting, orphans, heads, behind, seconds_left, lag_ms, unacknowledged, last_sync_ms, rules, upgrade_needed, allowance, alerts, writers, metered, battery_low, paused, addrs, peers, forked]
      description: A Status describes a replica.
    StoredValue:
      properties:
        handle: {type: string}
      type: object
      required: [handle]
      description: A StoredValue is the answer to POST /v1/values.
    SubmitRequest:
      properties:
        file: {type: string, format: byte}
        dry_run: {type: boolean, description: 'Only say what the proposal would do here, whoever has signed it so far.'}
        force: {type: boolean, description: Submit the proposal despite its dry run's warning.}
      type: object
      required: [file]
    Succession:
      properties:
        retire: {items: {$ref: '#/components/schemas/Hex'}, type: array}
        add: {items: {$ref: '#/components/schemas/Hex'}, type: array}
      type: object
      required: [add]
      description: A Succession retires some founders, and adds at least as many.
    SyncRequest:
      properties:
        since: {type: integer, format: int64, description: That of the last answer. Leave it out to begin.}
        peers: {items: {type: string}, type: array, description: 'Addresses that have been added, and must be among the peers.'}
      type: object
    SyncState:
      properties:
        since: {type: integer, format: int64, description: '`since` names the moment that it speaks of.'}
        done: {type: boolean, description: '`done` is true if the replica is synced, shows all that each linked member and each named peer had then, and has an acknowledgement of each write of its own that peers would take. That must have come on a present link, if any linked member reads the write''s group.'}
        awaited: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`awaited` is the peers that it has yet to catch up with.'}
        unreached: {items: {type: string}, type: array, description: '`unreached` is the named addresses at which no peer is linked.'}
        unshared: {type: integer, format: int64, description: '`unshared` counts the device''s own erasable values that no peer keeps yet, if nothing else keeps `done` from being true.'}
        only_here: {type: integer, format: int64, description: '`only_here` counts the device''s own cancelled writes that no peer is known to have, once the rows are in sync. Those travel only in an export.'}
      type: object
      required: [since, done, awaited, unreached]
      description: A SyncState is the answer of tidewatch.DB.CheckSync.
    Table:
      properties:
        name: {type: string}
        columns: {items: {$ref: '#/components/schemas/Column'}, type: array}
        key: {items: {type: string}, type: array, description: 'the primary key''s columns, in its order'}
      type: object
      required: [name, columns, key]
      description: A Table is a table's name and shape.
    TicketOptions:
      properties:
        seconds: {type: integer, format: int64, description: 'How long the ticket works: an hour by default, and at most 30 days.'}
        addrs: {items: {type: string}, type: array, description: Where this replica can be reached. The default is where it listens.}
        qr: {type: boolean, description: Also give the ticket as a code to scan.}
      type: object
      description: TicketOptions is what every call that issues a ticket takes.
    Tip:
      properties:
        author: {$ref: '#/components/schemas/Hex'}
        seq: {type: integer, format: int64}
        op: {$ref: '#/components/schemas/Hex'}
      type: object
      required: [author, seq, op]
      description: A Tip is the last operation on one branch of an author's chain.
    TopUpRequest:
      properties:
        key: {$ref: '#/components/schemas/Prefix'}
        group: {type: string, description: Renews in the root the grants that were made in this group under rules 1.}
        role: {type: string, description: 'The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two.'}
        scope: {type: string, description: The one scope. A renewal needs it only if the device has the role in several.}
        dry_run: {type: boolean, description: 'Say what would happen, and write nothing.'}
        after: {allOf: [{$ref: '#/components/schemas/Prefixes'}], description: The call waits up to 10 seconds until these operations are visible here.}
        request_id: {type: string, description: 'A retry with the same id gets the first answer, and writes nothing.'}
      type: object
      description: A TopUpRequest has exactly one of key and group.
    ValueInfo:
      properties:
        size: {type: integer, format: int64}
        received: {type: integer, format: int64, description: how many of those bytes have come}
        sent: {type: integer, format: int64, description: 'how many a peer has taken, until the value is shared'}
        here: {type: boolean}
        shared: {type: boolean, description: '`shared` is false for a value of this device''s own, until a peer has said that it keeps it.'}
      type: object
      required: [size, received, sent, here, shared]
      description: ValueInfo says how one erasable value stands on this device.
    ValueStatus:
      properties:
        held: {type: integer, format: int64}
        bytes: {type: integer, format: int64, description: of those}
        unshared: {type: integer, format: int64, description: '`unshared` counts this device''s own values that no peer has said that it keeps.'}
        unconfirmed: {type: integer, format: int64, description: '`unconfirmed` counts its own values that a peer has said that it keeps, and that no linked peer has. That keeper may have lost its disk since.'}
        missing: {type: integer, format: int64, description: '`missing` counts the values that the device is trying to fetch, and `over_quota` those that a quota keeps it from fetching.'}
        over_quota: {type: integer, format: int64}
        traffic: {type: integer, format: int64, description: '`traffic` counts the bytes of values that have been sent or received in this run.'}
      type: object
      required: [held, bytes, unshared, missing, over_quota, traffic]
      description: ValueStatus counts a device's erasable values.
    VerifyReport:
      properties:
        ok: {type: boolean}
        ops: {type: integer, format: int64}
        state_hash: {allOf: [{$ref: '#/components/schemas/Hex'}], description: what the replica shows}
        recomputed: {$ref: '#/components/schemas/Hex'}
        problems: {items: {type: string}, type: array}
        values: {type: integer, format: int64, description: erasable values that are sound}
      type: object
      required: [ok, ops, state_hash, recomputed, problems]
      description: A VerifyReport is the outcome of checking the whole history again.
    WipeRequest:
      properties:
        to: {items: {$ref: '#/components/schemas/Prefix'}, type: array, maxItems: 32, description: 'The devices that are trusted to keep values, besides a founder who can act alone.'}
        abandon_values: {type: boolean, description: Give the values up without asking anybody.}
        abandon_writes: {type: boolean, description: Go ahead although the device may have writes that no trusted keeper has.}
        abandon_key: {type: boolean, description: 'Go ahead although the device''s key is a founder''s, or may be.'}
      type: object
    Writer:
      properties:
        key: {$ref: '#/components/schemas/Hex'}
        name: {type: string}
        spent: {type: integer, format: int64, description: under its live grants}
        recent: {type: integer, format: int64, description: within the last minute or two}
      type: object
      required: [key, spent, recent]
      description: A Writer is a device, and how many bytes it has written or handed on.
    Written:
      properties:
        op: {allOf: [{$ref: '#/components/schemas/Hex'}], description: '`op` is null if nothing was written.', nullable: true}
        ops: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`ops` has all the operations of an action, of which `op` is the last. A revocation across groups takes several.'}
        disputed: {items: {$ref: '#/components/schemas/Hex'}, type: array, description: '`disputed` lists those of a revocation by time. An alert stays until the cut is moved, be it to the same place.'}
        warning: {type: string, description: '`warning` is present if a revocation keeps less than was asked.'}
      type: object
      required: [op]
      description: Written is the answer to an action.
