// Generated from docs/openapi.yaml by npm run generate.

import type { Value } from "./json.js";

export interface components {
    schemas: {
        /** A key, an id or a hash. */
        Hex: string;
        /** The devices that are trusted to keep values, besides a founder who can act alone. */
        Keepers: components["schemas"]["Prefix"][];
        /** A key or an id, or enough of its digits. */
        Prefix: string;
        Prefixes: components["schemas"]["Prefix"] | components["schemas"]["Prefix"][];
        /** A SQL value. An INTEGER has all 64 bits, and neither a point nor an exponent. A REAL always has one. A request may give a boolean for 1 or 0. */
        Value: Value;
        Row: components["schemas"]["Value"][];
        /** A list for positional parameters, or an object for named ones. */
        Params: components["schemas"]["Row"] | {
            [key: string]: components["schemas"]["Value"];
        };
        /** @enum {string} */
        OpStatus: "live" | "cancelled" | "waiting";
        Empty: Record<string, never>;
        LiveEvent: components["schemas"]["Rows"] | components["schemas"]["RowsChange"] | components["schemas"]["Failure"];
        StreamLine: {
            /** Only in the first line. */
            stream?: string;
            id?: number;
            /** @enum {string} */
            event?: "rows" | "change" | "fates" | "error";
            /** With an error, the session token as the subscription has left it. */
            session?: string;
            data?: components["schemas"]["LiveEvent"] | {
                changes: components["schemas"]["Change"][];
                /** Format: int64 */
                after: number;
                resume: components["schemas"]["Bookmark"];
            };
        };
        StreamRequest: {
            close?: number[];
            open?: {
                id: number;
                query?: components["schemas"]["QueryRequest"];
                fates?: {
                    /** Format: int64 */
                    after?: number;
                    resume?: components["schemas"]["Bookmark"];
                };
            }[];
        };
        Failure: {
            error: components["schemas"]["Error"];
        };
        Error: {
            /** @enum {string} */
            code: "syntax" | "bad_request" | "unauthorized" | "forbidden" | "allowance_spent" | "cross_partition" | "upgrade_needed" | "not_found" | "constraint" | "too_large" | "ticket_wrong" | "ticket_used" | "ticket_void" | "ticket_expired" | "catching_up" | "lost_write" | "overloaded" | "timeout" | "disk_full" | "internal";
            message: string;
        };
        DecisionsLine: {
            /** In the last line, the session's token as the job has left it. */
            session?: string;
            progress?: components["schemas"]["Progress"];
            result?: components["schemas"]["DecisionsReport"];
            error?: components["schemas"]["Error"];
        };
        Namesakes: {
            devices: (components["schemas"]["PartialNamesake"] & unknown)[];
        };
        /** A position, and a digest of the log up to there. */
        Bookmark: string;
        /** All but op comes only from a dry run. Each list stops at 1,000 entries. */
        Acted: components["schemas"]["Written"] & components["schemas"]["PartialEffect"] & {
            dry_run?: boolean;
        };
        /** The revocation and the ticket, or from a dry run, what the revocation would do. */
        Replaced: components["schemas"]["Acted"] & {
            /** Rows in which 1 is dark. */
            qr?: string[];
            id?: components["schemas"]["Hex"];
            ticket?: string;
            /** Format: date-time */
            expires?: string;
            addrs?: string[];
        };
        CSVLine: {
            /** In the last line, the session's token as the job has left it. */
            session?: string;
            progress?: components["schemas"]["Progress"];
            error?: components["schemas"]["Error"];
            result?: components["schemas"]["CSVReport"];
        };
        ImportLine: {
            /** In the last line, the session's token as the job has left it. */
            session?: string;
            progress?: components["schemas"]["Progress"];
            result?: components["schemas"]["ImportReport"];
            error?: components["schemas"]["Error"];
        };
        VerifyLine: {
            /** In the last line, the session's token as the job has left it. */
            session?: string;
            progress?: components["schemas"]["Progress"];
            result?: components["schemas"]["VerifyReport"];
            error?: components["schemas"]["Error"];
        };
        Ready: {
            ready: boolean;
        };
        Login: {
            code: string;
        };
        Token: {
            token: string;
        };
        AcceptRequest: {
            op: components["schemas"]["Prefix"];
        };
        /** An Alert is something that a person should look at. */
        Alert: {
            /** @enum {string} */
            kind: "cannot_save" | "incomplete" | "upgrade_needed" | "disowned" | "still_member" | "suspended" | "forked" | "cancelled_work" | "expelled_work" | "disputed_cut" | "halted_group" | "unaccepted_grant" | "low_allowance" | "heavy_writer" | "carrier" | "older_peer" | "newer_peer" | "no_room" | "overdue_erasure" | "unerasable_values" | "confidential_values" | "disarmed_policy" | "failing_text" | "dropped_unique";
            /** `key` is the device that it is about, which may be this one. */
            key: components["schemas"]["Hex"];
            name?: string;
            enrolled_by?: components["schemas"]["Hex"];
            enrolled_by_name?: string;
            /** `message` goes on from the device's name: "has 2 branches: ...". */
            message: string;
            /** `command` deals with it, on a device that outranks the other. */
            command?: string;
            /** `op` made an unaccepted grant, and `enrolled_by` is then its author. See tidewatch.DB.Accept. */
            op?: components["schemas"]["Hex"];
            /**
             * Format: int64
             * `since_ms` is the time of a disputed cut. A dry run of a move to that time lists the operations to look at.
             */
            since_ms?: number;
        };
        /** An Allowance is what a device may still write, in bytes. */
        Allowance: {
            /** Format: int64 */
            left: number;
            /**
             * Format: int64
             * what one grant, or one top-up, gives
             */
            each: number;
            /**
             * Format: int64
             * `reserve` is how much of `left` only revocations may spend.
             */
            reserve?: number;
        };
        /** An Answer is what has become of a call. */
        Answer: {
            /** `id` names the call among its caller's in the group. To ask again, make the same call with this id. */
            id: string;
            /** @enum {string} */
            state: "pending" | "confirmed" | "refused" | "undone";
            /** `reason` says why the call was refused: the text of the procedure's RAISE, or the constraint that failed. */
            reason?: string;
        };
        AppointRequest: {
            /** It may be left out if the database has one decider for all its rows. */
            group?: string;
            decider: components["schemas"]["Prefix"];
            witness: components["schemas"]["Prefix"];
            /** Go ahead without the last term's devices, after witnessed decisions have been cancelled, or with a first appointment that is another device's to make. Answers may then change. */
            force?: boolean;
        };
        /** Appointed is the outcome of an Appointment. */
        Appointed: {
            /**
             * Format: int64
             * `term` counts the group's appointments. It has not grown if the same two devices were at work already.
             */
            term: number;
            /** `revoked` lists the devices that have lost the deciders' role in the group, since they were silent or had written what they should not. */
            revoked: components["schemas"]["Hex"][];
            warning?: string;
        };
        AskRequest: {
            key: components["schemas"]["Prefix"];
            /** The devices that are trusted to keep values, besides a founder who can act alone. */
            to?: components["schemas"]["Prefix"][];
        };
        /** An AskedHub is one of those. */
        AskedHub: {
            key: components["schemas"]["Hex"];
            /** `failure` says why the hub has not answered. Its members may then have been in touch later than it seems. */
            failure?: string;
        };
        /** AskedHubs says which hubs were asked whom they have heard from. */
        AskedHubs: {
            hubs: components["schemas"]["AskedHub"][];
        };
        /** A CSVReport is the outcome of importing rows. */
        CSVReport: {
            /**
             * Format: int64
             * in the file
             */
            rows: number;
            /**
             * Format: int64
             * `saved` counts the rows that were inserted or updated.
             */
            saved: number;
            /**
             * Format: int64
             * `unchanged` counts the rows that the table had just so already, or that its schema ignores.
             */
            unchanged: number;
            /** Format: int64 */
            operations: number;
            /**
             * Format: int64
             * `failed` counts the rows that cannot be saved. If there are any, none is saved.
             */
            failed: number;
            /** the first 1,000 of those */
            problems: components["schemas"]["LineProblem"][];
            /** `notes` says what was passed over, such as a title or a generated column. It stops at about 1,000. */
            notes: components["schemas"]["LineProblem"][];
        };
        CallRequest: {
            procedure: string;
            /** It may be left out if the database has one decider for all its rows. */
            group?: string;
            args?: {
                [key: string]: components["schemas"]["Value"];
            };
            /** Up to 64 bytes that name the call among this device's in the group. By default it is random. */
            id?: string;
            /**
             * Format: int64
             * How long to wait for the answer. The default is 5,000.
             */
            wait_ms?: number;
            /** Save the call even while catching up. */
            stale?: boolean;
        };
        /** A Catalog is the schema's outline, for programs that work on any database. */
        Catalog: {
            tables: components["schemas"]["Table"][];
            /** the founder first, and each after those that grant it */
            roles: components["schemas"]["Role"][];
            founders: components["schemas"]["Founders"];
        };
        /** A Change says that an operation has become visible, or that something has become of an earlier one. */
        Change: {
            /**
             * Format: int64
             * `position` is that of the operation, or of the later one that cancels, revives or overwrites it.
             */
            position: number;
            op: components["schemas"]["Hex"];
            author: components["schemas"]["Hex"];
            status: components["schemas"]["OpStatus"];
            /** `overwritten` says that `op` is this device's, and that the concurrent operation `by` has beaten some of what it wrote. */
            overwritten?: boolean;
            by?: components["schemas"]["Hex"];
            /** `conflict` says that a change of `op`, which is this device's, has come to be listed in tidewatch_conflicts, with this id and this `kind`. See Go's DB.Settle. */
            conflict?: string;
            /** @enum {string} */
            kind?: "stranded" | "barred" | "hidden" | "entered_again" | "saved_back" | "copied";
            /** `resume` is what to give Go's DB.ChangesFrom in order to go on after this change. */
            resume: components["schemas"]["Bookmark"];
        };
        /** A Column is one column of a table. */
        Column: {
            name: string;
            /** @enum {string} */
            type: "INTEGER" | "REAL" | "TEXT" | "BLOB" | "COUNTER" | "ANY";
            not_null: boolean;
        };
        /** A Cut is what a revocation would keep. */
        Cut: {
            /** `tips` is the last operation that stays on each of the key's branches. Pass it on as `tips`. */
            tips: components["schemas"]["Hex"][];
            /** `disputed` lists, for a cut by time, the operations that claim to be on one side of that time and were received on the other, earliest first. `tips` goes by receipt, since a thief can claim any time. Let a person choose the last to keep. */
            disputed: components["schemas"]["Entry"][];
            /**
             * Format: int64
             * `last_sync_ms` is the time of the key's latest operation here, in Unix milliseconds, or zero if there is none. Unless `linked` is set, the device may have done more since, and every cut cancels that.
             */
            last_sync_ms: number;
            /** `linked` says that the device has answered during this dry run, and that all its work is here, with its values. It is never set for a key that has lost a grant, since no link carries cancelled work. */
            linked: boolean;
            /** `bystanders` lists the other members, present or former, that lose work since they have used a further grant from beyond the cut. If there are any, the revocation is refused unless it gives them as `bystanders`, or gives `cancel_bystanders`. */
            bystanders?: components["schemas"]["Hex"][];
        };
        DecidedGroup: {
            /** It may be left out if the database has one decider for all its rows. */
            group?: string;
        };
        /** A DecisionsReport is what a replay of a group's decisions has found. */
        DecisionsReport: {
            ok: boolean;
            /**
             * Format: int64
             * that were replayed
             */
            decisions: number;
            /**
             * Format: int64
             * calls that have no decision here
             */
            undecided: number;
            problems: string[];
        };
        /** An Effect is what an Action would change. */
        Effect: {
            /** `revocations` would begin or cease to stand. One that falls lets a key back in. */
            revocations: components["schemas"]["RevocationState"][];
            grants: components["schemas"]["GrantState"][];
            /**
             * Format: int64
             * `cancelled` and `revived` count the operations that would lose their effect, or regain it.
             */
            cancelled: number;
            /** Format: int64 */
            revived: number;
            cancelled_ops: components["schemas"]["Hex"][];
            revived_ops: components["schemas"]["Hex"][];
            /** `changes_answers` says that the action would unseat a decider or a witness, or cancel or revive a witnessed decision. It is then refused without change_answers. */
            changes_answers?: boolean;
            /** `cut` is what a revocation would keep. */
            cut?: components["schemas"]["Cut"];
            /** `steps` is what a schema change does, in words. */
            steps?: string[];
            /** `warning` says what else to know first, as that a revocation would keep less than was asked. */
            warning?: string;
        };
        /** An Enrolment is the grant that a ticket came to. */
        Enrolment: {
            db: components["schemas"]["Hex"];
            key: components["schemas"]["Hex"];
            role: string;
            scope: string;
            name?: string;
            /** that made the grant */
            op: components["schemas"]["Hex"];
            /** `warning` is set if the device replaces another, whose rows stay with the lost key. */
            warning?: string;
        };
        /** An Entry is one line of the history. */
        Entry: {
            op: components["schemas"]["Hex"];
            author: components["schemas"]["Hex"];
            author_name?: string;
            /**
             * Format: int64
             * its place on its author's chain
             */
            seq: number;
            /** @enum {string} */
            kind: "rows" | "grants" | "revocation" | "withdrawal" | "schema" | "merge" | "genesis" | "proof";
            status: components["schemas"]["OpStatus"];
            /** Format: int64 */
            position: number;
            /**
             * Format: int64
             * `time_ms` is what the author claims, and may be anything. `received_ms` is when this replica saved it. Both are Unix milliseconds.
             */
            time_ms: number | bigint;
            /** Format: int64 */
            received_ms: number;
            /** one line, for people */
            summary: string;
        };
        ExecuteRequest: {
            statements: components["schemas"]["Statement"][];
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
            /** Write while catching up, once that cannot fork this device's chain. */
            stale?: boolean;
        };
        Executed: {
            /** `op` is null if no row was written. */
            op: components["schemas"]["Hex"] | null;
            /** Format: int64 */
            rows_affected: number;
            /** `ops` lists the operations of an Action, of which `op` is the last. A revocation across groups takes several, and so does a grant with a name. */
            ops?: components["schemas"]["Hex"][];
            /** `disputed` lists the operations of `disputed`, for a revocation by time. */
            disputed?: components["schemas"]["Hex"][];
            /** `results` has one entry for each statement given to Exec or Write. */
            results?: components["schemas"]["StatementResult"][];
            /** `results_lost` is set, in place of `results`, for the retry of a write that was saved before the device was restored. */
            results_lost?: boolean;
            /** `warning` says so if a revocation kept less than was asked, or if a counter was saved back with its row at the value that it had, which is no recount. */
            warning?: string;
        };
        /** An Explanation is an Op, what it did, and by whose authority. */
        Explanation: {
            op: components["schemas"]["Hex"];
            author: components["schemas"]["Hex"];
            author_name?: string;
            /**
             * Format: int64
             * its place on its author's chain
             */
            seq: number;
            /** @enum {string} */
            kind: "rows" | "grants" | "revocation" | "withdrawal" | "schema" | "merge" | "genesis" | "proof";
            status: components["schemas"]["OpStatus"];
            /** Format: int64 */
            position: number;
            /**
             * Format: int64
             * `time_ms` is what the author claims, and may be anything. `received_ms` is when this replica saved it. Both are Unix milliseconds.
             */
            time_ms: number | bigint;
            /** Format: int64 */
            received_ms: number;
            /** one line, for people */
            summary: string;
            parents: components["schemas"]["Hex"][];
            reason: string;
            acked_by: components["schemas"]["Hex"][];
            changes?: components["schemas"]["RowChange"][];
            grants?: components["schemas"]["Grant"][];
            /** the grants' ids */
            revokes?: components["schemas"]["Hex"][];
            /** the last operations that a revocation keeps */
            cut?: components["schemas"]["Hex"][];
            marks?: components["schemas"]["Mark"][];
            /** the writes that a schema change lists, so as not to cancel them */
            spares?: components["schemas"]["Hex"][];
            withdraws?: components["schemas"]["Hex"];
            schema?: string;
            founders?: components["schemas"]["Hex"][];
            /** Format: int64 */
            threshold?: number;
            /** `chains` has, for each grant that it uses, that grant, the one that it was made under, and so on up to the founders'. */
            chains: components["schemas"]["GrantState"][][];
            /** `by` is the revocation, withdrawal or schema change that `reason` speaks of. */
            by?: components["schemas"]["Hex"];
        };
        /** Founders says who may sign as the founders. */
        Founders: {
            keys: components["schemas"]["Hex"][];
            /** none can be a founder again */
            retired: components["schemas"]["Hex"][];
            /**
             * Format: int64
             * how many of `keys` must sign
             */
            threshold: number;
        };
        FoundersRequest: {
            retire?: components["schemas"]["Hex"][];
            add: components["schemas"]["Hex"][];
            /** Say what would happen, and write nothing. */
            dry_run?: boolean;
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        /** A Grant gives a device a role within a scope. */
        Grant: {
            key: components["schemas"]["Hex"];
            role: string;
            /** "*" is every scope */
            scope: string;
            /** what to call the device */
            name?: string;
            /** `replaces`, if set, is a lost device whose identity the key inherits: author() then means on the new device what it meant on the lost one. The role must be REPLACEABLE, unless the founders make the grant. Nothing is revoked. */
            replaces?: components["schemas"]["Hex"];
        };
        /** A GrantRequest has one grant as key, role and scope, or several as grants. */
        GrantRequest: {
            key?: components["schemas"]["Prefix"];
            role?: string;
            scope?: string;
            /** What to call the device. */
            name?: string;
            /** A lost device, whose identity the key inherits. */
            replaces?: components["schemas"]["Prefix"];
            grants?: components["schemas"]["NewGrant"][];
            /** Say what would happen, and write nothing. */
            dry_run?: boolean;
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        /** A GrantState is a grant and the verdict on it. */
        GrantState: {
            id: components["schemas"]["Hex"];
            key: components["schemas"]["Hex"];
            role: string;
            /** "*" is every scope */
            scope: string;
            /** what to call the device */
            name?: string;
            /** `replaces`, if set, is a lost device whose identity the key inherits: author() then means on the new device what it meant on the lost one. The role must be REPLACEABLE, unless the founders make the grant. Nothing is revoked. */
            replaces?: components["schemas"]["Hex"];
            /** that made it */
            op: components["schemas"]["Hex"];
            granter: components["schemas"]["Hex"];
            /**
             * live, revoked or cancelled; or renewed, in the dry run of a renewal
             * @enum {string}
             */
            status: "live" | "revoked" | "cancelled" | "renewed";
        };
        /** A HandOverRequest names keepers by their keys, or by prefixes of those. */
        HandOverRequest: {
            /** The devices that are trusted to keep values, besides a founder who can act alone. */
            to?: components["schemas"]["Prefix"][];
            /** Give the values up without asking anybody. */
            abandon_values?: boolean;
        };
        /** HandedOver says whether a revoked device has handed over all its values. */
        HandedOver: {
            may_wipe: boolean;
            /** `reason` says why the device must not be wiped yet, or is empty. */
            reason?: string;
        };
        /** A History is the answer of GET /v1/history. */
        History: {
            writes: components["schemas"]["RowWrite"][];
        };
        /** Holdings says what a replica has: these operations, and so their ancestors. */
        Holdings: {
            heads?: components["schemas"]["Hex"][];
            tips?: components["schemas"]["Tip"][];
            /** `checkpoints` are earlier operations, for an exporter that lacks the tips. */
            checkpoints?: components["schemas"]["Hex"][];
            /** `key` is whose the holdings say that they are. An export for another device is refused. */
            key?: components["schemas"]["Hex"];
            /** `credentials` show that the key has a grant, to an exporter that does not follow the group in which that was made. */
            credentials?: string[];
            /** `missing_values` has the tags of erasable values that the replica's rows name and that it lacks. The export has those that the exporter holds. */
            missing_values?: string[];
            /** `without_lost_values` lets an export succeed though the exporter lacks some of its own erasable values, or finds one damaged. The file lists them. */
            without_lost_values?: boolean;
        };
        /** An ImportReport accounts for every operation in a file. */
        ImportReport: {
            /** Format: int64 */
            imported: number;
            /**
             * Format: int64
             * already here
             */
            known: number;
            /**
             * Format: int64
             * badly signed, invalid, or short of a parent
             */
            refused: number;
            /** `refusals` says why, for the first 1,000. */
            refusals: components["schemas"]["Refusal"][];
            /** `warning` says where the file's writer has stated that it lacks operations, if this replica lacks them too. It also counts the erasable values that the rows name and that the replica still lacks. */
            warning?: string;
            /**
             * Format: int64
             * `values` counts the erasable values that were new here. `values_skipped` counts those that this device has erased, and those that a quota kept out, which fail the import.
             */
            values?: number;
            /** Format: int64 */
            values_skipped?: number;
        };
        Invitation: {
            id: components["schemas"]["Hex"];
            ticket: string;
            /** Format: date-time */
            expires: string;
            addrs: string[];
            /**
             * Format: int64
             * `affords` is how many such devices the inviter's allowance can pay for, if there is a limit.
             */
            affords?: number;
            /** `qr` is the ticket's code, if it was asked for: rows in which 1 is dark. */
            qr?: string[];
        };
        /** An InviteRequest needs role and scope, unless it has as. */
        InviteRequest: {
            role?: string;
            scope?: string;
            /** For the new device. On a ticket for several, each may ask for its own instead. */
            name?: string;
            /** For the inviter's list. */
            label?: string;
            /**
             * Format: int64
             * How many devices may join with the ticket: one by default.
             */
            uses?: number;
            /** A member, for a further device of its owner. The ticket has all the member's roles, unless it names one. */
            as?: components["schemas"]["Prefix"];
            /**
             * Format: int64
             * How long the ticket works: an hour by default, and at most 30 days.
             */
            seconds?: number;
            /** Where this replica can be reached. The default is where it listens. */
            addrs?: string[];
            /** Also give the ticket as a code to scan. */
            qr?: boolean;
        };
        /** Invites is the answer of GET /v1/invites. */
        Invites: {
            invites: components["schemas"]["IssuedTicket"][];
        };
        /** An IssuedTicket is what an inviter remembers of a ticket, which is all but its secret. */
        IssuedTicket: {
            id: components["schemas"]["Hex"];
            label: string;
            role: string;
            scope: string;
            name: string;
            /** Format: int64 */
            uses: number;
            /** the devices that have used it */
            joined: components["schemas"]["Hex"][];
            /** Format: date-time */
            issued: string;
            /** Format: date-time */
            expires: string;
            /**
             * open, used, expired or void
             * @enum {string}
             */
            status: "open" | "used" | "expired" | "void";
        };
        JoinRequest: {
            ticket: string;
            /** What to call this device, unless the inviter has named it. */
            name?: string;
            /** These replace the ticket's. */
            addrs?: string[];
        };
        /** A LineProblem says what is wrong with the row that starts at a line of a file. */
        LineProblem: {
            /** Format: int64 */
            line: number;
            message: string;
        };
        /** A LogPage is part of the history, newest first. */
        LogPage: {
            ops: components["schemas"]["Entry"][];
            /**
             * Format: int64
             * `next` is the Before that gives the following page, or 0 at the end. A page may be short, even empty, without being the last.
             */
            next: number;
        };
        LoginRequest: {
            /** The code is traded for a token that only reads. */
            read_only?: boolean;
        };
        /** A Mark names an operation in a group, which a revocation or a schema change spares with all before it. */
        Mark: {
            group: string;
            author: components["schemas"]["Hex"];
            /** Format: int64 */
            seq: number;
            op: components["schemas"]["Hex"];
        };
        MigrateRequest: {
            schema: string;
            /** The text that GET gave. The call is refused if the schema has changed since. */
            based_on?: string;
            /** Say what would happen, and write nothing. */
            dry_run?: boolean;
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        /** A MoveRequest gives each of a person's devices its roles in another scope, and ends its grants in the first. */
        MoveRequest: {
            /** Any of the person's devices. */
            key: components["schemas"]["Prefix"];
            from: string;
            to: string;
            /** Move only this role. */
            role?: string;
            /** Go ahead although a device is not linked, and cancel any work in the old scope that it has not sent. Without it, that is refused. */
            cancel_unsent?: boolean;
            /** Go ahead although this unseats a decider or a witness. Without it, that is refused. */
            change_answers?: boolean;
            /** Say what would happen, and write nothing. */
            dry_run?: boolean;
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        /** NamedRole is the one role that a renewal or a revocation is for, if it names any. */
        NamedRole: {
            /** The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two. */
            role?: string;
            /** The one scope. A renewal needs it only if the device has the role in several. */
            scope?: string;
        };
        /** A Namesake is a device that bears a name under one of its grants. */
        Namesake: {
            key: components["schemas"]["Hex"];
            name: string;
            role: string;
            scope: string;
            /**
             * of the grant: live, revoked or cancelled
             * @enum {string}
             */
            status: "live" | "revoked" | "cancelled";
            named_by: components["schemas"]["Hex"];
            /** `asked` is set if the device chose the name itself, when it joined with a ticket, or if it replaces a device whose name was not the replacer's choice. */
            asked: boolean;
            /** `partial` is set if this replica lacks a group that it manages, where another device may bear the name. */
            partial?: boolean;
        };
        /** A NetworkRequest changes only what it mentions. */
        NetworkRequest: {
            /** Close every link, as an app should on going into the background. */
            paused?: boolean;
            /** Leave relaying to the peers, since the link is paid for by the byte. */
            metered?: boolean;
            /** Leave relaying to the peers, since the battery is low. */
            battery_low?: boolean;
        };
        NewGrant: {
            key: components["schemas"]["Prefix"];
            role: string;
            scope: string;
            /** What to call the device. */
            name?: string;
            /** A lost device, whose identity the key inherits. */
            replaces?: components["schemas"]["Prefix"];
        };
        NewLogin: {
            code: string;
            /** `addr` is where a link should lead, if the API's own port is fixed. Whoever had that port before this run can have left a script in the browser, which would get a link's code. */
            addr?: string;
        };
        /** An Op is an operation, and where it stands on this replica. */
        Op: {
            op: components["schemas"]["Hex"];
            author: components["schemas"]["Hex"];
            author_name?: string;
            /**
             * Format: int64
             * its place on its author's chain
             */
            seq: number;
            /** @enum {string} */
            kind: "rows" | "grants" | "revocation" | "withdrawal" | "schema" | "merge" | "genesis" | "proof";
            status: components["schemas"]["OpStatus"];
            /** Format: int64 */
            position: number;
            /**
             * Format: int64
             * `time_ms` is what the author claims, and may be anything. `received_ms` is when this replica saved it. Both are Unix milliseconds.
             */
            time_ms: number | bigint;
            /** Format: int64 */
            received_ms: number;
            /** one line, for people */
            summary: string;
            parents: components["schemas"]["Hex"][];
            /** why it is cancelled, or why a revocation does not stand */
            reason: string;
            /** the direct peers that have said that they saved it */
            acked_by: components["schemas"]["Hex"][];
        };
        PartialEffect: {
            /** `revocations` would begin or cease to stand. One that falls lets a key back in. */
            revocations?: components["schemas"]["RevocationState"][];
            grants?: components["schemas"]["GrantState"][];
            /**
             * Format: int64
             * `cancelled` and `revived` count the operations that would lose their effect, or regain it.
             */
            cancelled?: number;
            /** Format: int64 */
            revived?: number;
            cancelled_ops?: components["schemas"]["Hex"][];
            revived_ops?: components["schemas"]["Hex"][];
            /** `changes_answers` says that the action would unseat a decider or a witness, or cancel or revive a witnessed decision. It is then refused without change_answers. */
            changes_answers?: boolean;
            /** `cut` is what a revocation would keep. */
            cut?: components["schemas"]["Cut"];
            /** `steps` is what a schema change does, in words. */
            steps?: string[];
            /** `warning` says what else to know first, as that a revocation would keep less than was asked. */
            warning?: string;
        };
        PartialNamesake: {
            key?: components["schemas"]["Hex"];
            name?: string;
            role?: string;
            scope?: string;
            /**
             * of the grant: live, revoked or cancelled
             * @enum {string}
             */
            status?: "live" | "revoked" | "cancelled";
            named_by?: components["schemas"]["Hex"];
            /** `asked` is set if the device chose the name itself, when it joined with a ticket, or if it replaces a device whose name was not the replacer's choice. */
            asked?: boolean;
            /** `partial` is set if this replica lacks a group that it manages, where another device may bear the name. */
            partial?: boolean;
        };
        /** A Partition is the root, or one group that the replica follows. */
        Partition: {
            /** null for the root */
            group: string | null;
            state_hash?: components["schemas"]["Hex"];
            /**
             * Format: int64
             * its visible operations
             */
            position: number;
            synced: boolean;
        };
        /** A Peer is a device that this one has a link to. */
        Peer: {
            key: components["schemas"]["Hex"];
            name?: string;
            addr: string;
            /** Format: int64 */
            bytes_in: number;
            /** Format: int64 */
            bytes_out: number;
            relayed: boolean;
            /** it may read here */
            member: boolean;
            /** this replica has had all that it had on connecting */
            caught_up: boolean;
            /**
             * Format: int64
             * about how many of its operations this replica lacks
             */
            behind: number;
            /**
             * Format: int64
             * about how many of this replica's operations it has yet to save
             */
            lacks: number;
            /**
             * Format: int64
             * the highest rules number that its build has
             */
            rules: number;
            /** `refusal` is why it does not let this replica read. */
            refusal?: string;
        };
        PeerRequest: {
            /** HOST:PORT, KEY@HOST:PORT or a multiaddr. */
            addr: string;
        };
        /** A Person is the devices on which author() gives the same. */
        Person: {
            /** `acts_as` is what author() gives there: the key of the person's first device. */
            acts_as: components["schemas"]["Hex"];
            /** `devices` lists the members that were enrolled as the person, or made so by this device or the founders. */
            devices: components["schemas"]["Hex"][];
            /** `doubtful` lists other members with a live grant to act as the person. A thief may have planted that on an honest device. */
            doubtful: components["schemas"]["Hex"][];
        };
        /** Progress is how far a long job has come. */
        Progress: {
            /**
             * Format: int64
             * dealt with so far
             */
            ops: number;
            /** `fraction` runs from 0 to 1. It and `seconds_left` are 0 if the job's size is unknown. */
            fraction: number;
            seconds_left: number;
        };
        /** A Proposal is an Action that is gathering the founders' signatures. */
        Proposal: {
            /**
             * Format: byte
             * to pass from one founder to the next
             */
            file: string;
            op: components["schemas"]["Hex"];
            db: components["schemas"]["Hex"];
            signers: components["schemas"]["Hex"][];
            /**
             * Format: int64
             * how many founders must sign, where that is known
             */
            need?: number;
            /** if it does less than was asked, or has not been checked */
            warning?: string;
            /** A policy change cancels the forbidden writes that it neither descends from nor marks. */
            parents: components["schemas"]["Hex"][];
            /**
             * Format: int64
             * the length of the longest path to it from the genesis
             */
            depth: number;
            /** in which it acts, unless that is the root */
            group?: string;
            changes?: components["schemas"]["RowChange"][];
            grants?: components["schemas"]["Grant"][];
            /** the grants' ids */
            revokes?: components["schemas"]["Hex"][];
            /** the last operations that a revocation keeps */
            cut?: components["schemas"]["Hex"][];
            marks?: components["schemas"]["Mark"][];
            /** the writes that a schema change lists, so as not to cancel them */
            spares?: components["schemas"]["Hex"][];
            withdraws?: components["schemas"]["Hex"];
            schema?: string;
            founders?: components["schemas"]["Hex"][];
            /** Format: int64 */
            threshold?: number;
        };
        /** A ProposeRequest has exactly one field. */
        ProposeRequest: {
            grants?: components["schemas"]["NewGrant"][];
            revoke?: components["schemas"]["Revocation"];
            withdraw?: components["schemas"]["Prefix"];
            schema?: string;
            founders?: components["schemas"]["Succession"];
        };
        QueryRequest: {
            sql: string;
            params?: components["schemas"]["Params"];
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** Read at once, even while catching up. */
            stale?: boolean;
            /** A past view, of these operations and their ancestors. */
            at?: components["schemas"]["Prefixes"];
            /** The past view is judged by the revocations among these operations and their ancestors. */
            from?: components["schemas"]["Prefixes"];
        };
        /** A Refusal says why an operation was not imported. */
        Refusal: {
            op: components["schemas"]["Hex"];
            reason: string;
        };
        /** Released counts the copies of values that a device has deleted, and those that it had to keep since no trusted keeper has confirmed them. */
        Released: {
            /** Format: int64 */
            released: number;
            /** Format: int64 */
            kept: number;
        };
        RenameRequest: {
            key: components["schemas"]["Prefix"];
            name: string;
            /** Say what would happen, and write nothing. */
            dry_run?: boolean;
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        ReplaceRequest: {
            key: components["schemas"]["Prefix"];
            /** The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two. */
            role?: string;
            /** The one scope. A renewal needs it only if the device has the role in several. */
            scope?: string;
            /** The tips of a dry run's cut. They keep just what that showed. */
            tips?: components["schemas"]["Prefix"][];
            /** The bystanders of that dry run. If the cut has come to cancel another member's work too, it is refused. */
            bystanders?: components["schemas"]["Hex"][];
            /** Keep these operations of the key's, and all that it had written before them. */
            keep_through?: components["schemas"]["Prefixes"];
            /**
             * Format: date-time
             * Keep what this replica had received by then.
             */
            since?: string;
            /** Keep nothing. */
            keep_none?: boolean;
            /** Keep all that is here now, as for someone who is leaving. */
            keep_all?: boolean;
            /** Keep all that is here now, but for work that is cancelled already. If there is such work, `keep_all` is refused. */
            keep_live?: boolean;
            /** Keep all that is here now, with work that is cancelled already, which comes back if the earlier revocation is withdrawn. */
            keep_cancelled?: boolean;
            /** With `keep_through`, cancel work that may be earlier, where the revocation would otherwise be refused. */
            cancel_unordered?: boolean;
            /** Also cancel the work of other keys that stay members, where the revocation would otherwise be refused. */
            cancel_bystanders?: boolean;
            /** Go ahead although this unseats a decider or a witness, or cancels or revives a witnessed decision. Without it, that is refused. */
            change_answers?: boolean;
            /** With `keep_all`, `keep_live` or `keep_cancelled`, leave out the warning that the device may have the last copies of erasable values. */
            abandon_values?: boolean;
            /** Go ahead although this device has left out a group that it manages, where the key may keep a grant, or cannot pay to name all the key's cancelled grants. Without it, that is refused. */
            partial?: boolean;
            /** Replace the cut of the key's standing revocations with this one. */
            move?: boolean;
            /**
             * Format: int64
             * How long the ticket works: an hour by default, and at most 30 days.
             */
            seconds?: number;
            /** Where this replica can be reached. The default is where it listens. */
            addrs?: string[];
            /** Also give the ticket as a code to scan. */
            qr?: boolean;
            /** Say what would happen, and write nothing. */
            dry_run?: boolean;
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        /** A Revocation has exactly one of tips, keep_through, since, keep_none, keep_all, keep_live and keep_cancelled. */
        Revocation: {
            key: components["schemas"]["Prefix"];
            /** The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two. */
            role?: string;
            /** The one scope. A renewal needs it only if the device has the role in several. */
            scope?: string;
            /** The tips of a dry run's cut. They keep just what that showed. */
            tips?: components["schemas"]["Prefix"][];
            /** The bystanders of that dry run. If the cut has come to cancel another member's work too, it is refused. */
            bystanders?: components["schemas"]["Hex"][];
            /** Keep these operations of the key's, and all that it had written before them. */
            keep_through?: components["schemas"]["Prefixes"];
            /**
             * Format: date-time
             * Keep what this replica had received by then.
             */
            since?: string;
            /** Keep nothing. */
            keep_none?: boolean;
            /** Keep all that is here now, as for someone who is leaving. */
            keep_all?: boolean;
            /** Keep all that is here now, but for work that is cancelled already. If there is such work, `keep_all` is refused. */
            keep_live?: boolean;
            /** Keep all that is here now, with work that is cancelled already, which comes back if the earlier revocation is withdrawn. */
            keep_cancelled?: boolean;
            /** With `keep_through`, cancel work that may be earlier, where the revocation would otherwise be refused. */
            cancel_unordered?: boolean;
            /** Also cancel the work of other keys that stay members, where the revocation would otherwise be refused. */
            cancel_bystanders?: boolean;
            /** Go ahead although this unseats a decider or a witness, or cancels or revives a witnessed decision. Without it, that is refused. */
            change_answers?: boolean;
            /** With `keep_all`, `keep_live` or `keep_cancelled`, leave out the warning that the device may have the last copies of erasable values. */
            abandon_values?: boolean;
            /** Go ahead although this device has left out a group that it manages, where the key may keep a grant, or cannot pay to name all the key's cancelled grants. Without it, that is refused. */
            partial?: boolean;
            /** Replace the cut of the key's standing revocations with this one. */
            move?: boolean;
        };
        /** A RevocationState is a revocation and the verdict on it. */
        RevocationState: {
            op: components["schemas"]["Hex"];
            author: components["schemas"]["Hex"];
            /** whose grants it ends */
            keys: components["schemas"]["Hex"][];
            /** @enum {string} */
            status: "live" | "withdrawn" | "cancelled";
        };
        RevokeRequest: {
            key: components["schemas"]["Prefix"];
            /** The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two. */
            role?: string;
            /** The one scope. A renewal needs it only if the device has the role in several. */
            scope?: string;
            /** The tips of a dry run's cut. They keep just what that showed. */
            tips?: components["schemas"]["Prefix"][];
            /** The bystanders of that dry run. If the cut has come to cancel another member's work too, it is refused. */
            bystanders?: components["schemas"]["Hex"][];
            /** Keep these operations of the key's, and all that it had written before them. */
            keep_through?: components["schemas"]["Prefixes"];
            /**
             * Format: date-time
             * Keep what this replica had received by then.
             */
            since?: string;
            /** Keep nothing. */
            keep_none?: boolean;
            /** Keep all that is here now, as for someone who is leaving. */
            keep_all?: boolean;
            /** Keep all that is here now, but for work that is cancelled already. If there is such work, `keep_all` is refused. */
            keep_live?: boolean;
            /** Keep all that is here now, with work that is cancelled already, which comes back if the earlier revocation is withdrawn. */
            keep_cancelled?: boolean;
            /** With `keep_through`, cancel work that may be earlier, where the revocation would otherwise be refused. */
            cancel_unordered?: boolean;
            /** Also cancel the work of other keys that stay members, where the revocation would otherwise be refused. */
            cancel_bystanders?: boolean;
            /** Go ahead although this unseats a decider or a witness, or cancels or revives a witnessed decision. Without it, that is refused. */
            change_answers?: boolean;
            /** With `keep_all`, `keep_live` or `keep_cancelled`, leave out the warning that the device may have the last copies of erasable values. */
            abandon_values?: boolean;
            /** Go ahead although this device has left out a group that it manages, where the key may keep a grant, or cannot pay to name all the key's cancelled grants. Without it, that is refused. */
            partial?: boolean;
            /** Replace the cut of the key's standing revocations with this one. */
            move?: boolean;
            /** Say what would happen, and write nothing. */
            dry_run?: boolean;
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        /** A Role is a rank, and the roles directly above it. */
        Role: {
            name: string;
            granted_by: string[];
        };
        /** A RowChange is what an operation did to one row. */
        RowChange: {
            table: string;
            /** @enum {string} */
            verb: "insert" | "update" | "delete";
            /** the primary key */
            row: components["schemas"]["Value"][];
            sets: components["schemas"]["Set"][];
            /** `marker` says that the change writes nothing: it is a copy of the one that its operation settles. */
            marker?: boolean;
        };
        /** A RowEvent is one step of a stream of rows. */
        RowEvent: {
            /** @enum {string} */
            kind: "reset" | "resumed" | "create" | "drop" | "insert" | "update" | "delete" | "mark";
            /** `table` comes with each event that concerns one. */
            table?: components["schemas"]["Table"];
            /** `rows` has whole rows, in the order of the table's columns. */
            rows?: components["schemas"]["Value"][][];
            /** `keys` has primary keys, in the order of the table's key. */
            keys?: components["schemas"]["Value"][][];
            mark?: components["schemas"]["RowMark"];
        };
        /** A RowMark is a point at which a copy equals the replica's tables. */
        RowMark: {
            /** `resume` is what a later stream takes, to go on from here. */
            resume: string;
            /**
             * Format: int64
             * `position` counts the operations that were visible.
             */
            position: number;
            /** `synced`, `groups` and `unsynced_groups` say what the tables cover, as they do in a query's answer. */
            synced: boolean;
            groups?: string[];
            unsynced_groups?: string[];
        };
        /** A RowSet is what a write did to one column. */
        RowSet: {
            column: string;
            value: components["schemas"]["Value"];
            /** `value` was added to a counter */
            add?: boolean;
            /** it is the column's value, or an addition that counts toward it */
            won: boolean;
        };
        /** A RowWrite is one write to a row, and whether it still counts. */
        RowWrite: {
            op: components["schemas"]["Hex"];
            author: components["schemas"]["Hex"];
            author_name?: string;
            /**
             * Format: int64
             * its place on its author's chain
             */
            seq: number;
            /** @enum {string} */
            kind: "rows" | "grants" | "revocation" | "withdrawal" | "schema" | "merge" | "genesis" | "proof";
            status: components["schemas"]["OpStatus"];
            /** Format: int64 */
            position: number;
            /**
             * Format: int64
             * `time_ms` is what the author claims, and may be anything. `received_ms` is when this replica saved it. Both are Unix milliseconds.
             */
            time_ms: number | bigint;
            /** Format: int64 */
            received_ms: number;
            /** one line, for people */
            summary: string;
            /** @enum {string} */
            verb: "insert" | "update" | "delete";
            /** it is the insert or delete that decides whether the row exists */
            won: boolean;
            sets: components["schemas"]["RowSet"][];
        };
        /** Rows is a query's answer, from one snapshot. */
        Rows: {
            columns: string[];
            rows: components["schemas"]["Value"][][];
            /**
             * Format: int64
             * `position` counts the operations that were visible.
             */
            position: number;
            /** `synced` is true while the replica has a link to a member that it has caught up with. With groups, it needs one for each group that it follows, unless it follows all. */
            synced: boolean;
            /** `groups` is the groups whose rows the answer covers, or just "*" for all. It is absent in a database without groups. Any other group reads as empty, or as it was when last followed. */
            groups?: string[];
            /** `unsynced_groups` is those of them whose rows may be out of date or missing. */
            unsynced_groups?: string[];
        };
        RowsChange: {
            added: components["schemas"]["Value"][][];
            removed: components["schemas"]["Value"][][];
            /** `order` is the new answer, as runs of [start, length] in the old rows followed by the added ones. */
            order: number[][];
            /** Format: int64 */
            position: number;
            synced: boolean;
            groups?: string[];
            unsynced_groups?: string[];
        };
        SchemaText: {
            schema: string;
        };
        /** A Set is what a change did to one column. */
        Set: {
            column: string;
            value: components["schemas"]["Value"];
            /** `value` was added to a counter */
            add?: boolean;
        };
        SettleRequest: {
            /** The conflict's id. The part before the dot may be a prefix. */
            conflict: string;
            /** @enum {string} */
            decision: "apply" | "dismiss";
            /** The primary key of the row that a stranded write is applied to, if that is not its own. */
            row?: components["schemas"]["Value"][];
            /** Values that replace those of a stranded write or of a hidden row. */
            set?: {
                [key: string]: components["schemas"]["Value"];
            };
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        Statement: {
            sql: string;
            params?: components["schemas"]["Params"];
        };
        /** A StatementResult is what one statement returned and did. */
        StatementResult: {
            columns: string[];
            rows: components["schemas"]["Value"][][];
            /**
             * Format: int64
             * `rows_affected` leaves out what triggers and foreign keys did, as SQLite does.
             */
            rows_affected: number;
            /**
             * Format: int64
             * `last_insert_id` is the INTEGER PRIMARY KEY of the last row that it inserted, or null.
             */
            last_insert_id: number | bigint | null;
        };
        /** A Status describes a replica. */
        Status: {
            db: components["schemas"]["Hex"];
            key: components["schemas"]["Hex"];
            /** `acts_as` is what author() gives on this device: its key, or the key that it has inherited from a lost device. */
            acts_as: components["schemas"]["Hex"];
            name?: string;
            /** `home` is the scope that this device was enrolled for, whatever grants a thief has added: that of its last ticket, or else of its first write, or else of a grant from the founders. It is empty if there is none of these. Once the device has left that scope, `home` is the scope of the live grants that it has accepted, or empty if they have several. */
            home?: string;
            /** `ready` says that it answers reads and writes. */
            ready: boolean;
            /** `synced` is true while it has a link to a member that it has caught up with. */
            synced: boolean;
            /** `reason` says why it is not ready, or that it lacks what was cut from a damaged log. */
            reason?: string;
            /**
             * Format: int64
             * visible operations
             */
            position: number;
            /**
             * Format: int64
             * those of them that have no effect
             */
            cancelled: number;
            /**
             * Format: int64
             * saved, and not visible yet
             */
            waiting: number;
            /**
             * Format: int64
             * held in memory, short of a parent
             */
            orphans: number;
            heads: components["schemas"]["Hex"][];
            state_hash?: components["schemas"]["Hex"];
            /** `rebuilding` is set while tables are rebuilt after a change of the schema. The state hashes may be unknown until that ends, and are then left out. */
            rebuilding?: boolean;
            /** `partitions` is the root and then the followed groups, if the database has groups. `state_hash` covers them all. */
            partitions?: components["schemas"]["Partition"][];
            /**
             * Format: int64
             * `behind` is about how many operations the peers have that this replica lacks, and `seconds_left` how long they will take at the recent pace, or 0.
             */
            behind: number;
            seconds_left: number;
            /**
             * `limited_by` is processor, disk or link while the replica is not keeping up. `lag_ms` is then about how long operations wait between being announced here and being taken in.
             * @enum {string}
             */
            limited_by?: "processor" | "disk" | "link";
            /** Format: int64 */
            lag_ms: number;
            /**
             * Format: int64
             * `unacknowledged` counts this device's operations that no peer has said that it saved.
             */
            unacknowledged: number;
            /** `values` is absent if the database has no erasable values. */
            values?: components["schemas"]["ValueStatus"];
            /**
             * Format: int64
             * `last_sync_ms` is when `synced` was last true, in Unix milliseconds, or null if it never was.
             */
            last_sync_ms: number | null;
            /**
             * Format: int64
             * `rules` is the database's rules number. `upgrade_needed` says that this build lacks those rules, and so takes nothing more from its peers.
             */
            rules: number;
            upgrade_needed: boolean;
            /** `allowance` is null if this device has no limit. In a large database, it and the next two may be some seconds old. */
            allowance: components["schemas"]["Allowance"] | null;
            /** the gravest first */
            alerts: components["schemas"]["Alert"][];
            /** the few that write most */
            writers: components["schemas"]["Writer"][];
            /** `metered` and `battery_low` are what the app has said, by tidewatch.DB.SetMetered and tidewatch.DB.SetBatteryLow. */
            metered: boolean;
            battery_low: boolean;
            /** it is off the network on purpose */
            paused: boolean;
            /** where peers can reach it; none while paused */
            addrs: string[];
            peers: components["schemas"]["Peer"][];
            forked: components["schemas"]["Hex"][];
        };
        /** A StoredValue is the answer to POST /v1/values. */
        StoredValue: {
            handle: string;
        };
        SubmitRequest: {
            /** Format: byte */
            file: string;
            /** Only say what the proposal would do here, whoever has signed it so far. */
            dry_run?: boolean;
            /** Submit the proposal despite its dry run's warning. */
            force?: boolean;
        };
        /** A Succession retires some founders, and adds at least as many. */
        Succession: {
            retire?: components["schemas"]["Hex"][];
            add: components["schemas"]["Hex"][];
        };
        SyncRequest: {
            /**
             * Format: int64
             * That of the last answer. Leave it out to begin.
             */
            since?: number;
            /** Addresses that have been added, and must be among the peers. */
            peers?: string[];
        };
        /** A SyncState is the answer of tidewatch.DB.CheckSync. */
        SyncState: {
            /**
             * Format: int64
             * `since` names the moment that it speaks of.
             */
            since: number;
            /** `done` is true if the replica is synced, shows all that each linked member and each named peer had then, and has an acknowledgement of each write of its own that peers would take. That must have come on a present link, if any linked member reads the write's group. */
            done: boolean;
            /** `awaited` is the peers that it has yet to catch up with. */
            awaited: components["schemas"]["Hex"][];
            /** `unreached` is the named addresses at which no peer is linked. */
            unreached: string[];
            /**
             * Format: int64
             * `unshared` counts the device's own erasable values that no peer keeps yet, if nothing else keeps `done` from being true.
             */
            unshared?: number;
            /**
             * Format: int64
             * `only_here` counts the device's own cancelled writes that no peer is known to have, once the rows are in sync. Those travel only in an export.
             */
            only_here?: number;
        };
        /** A Table is a table's name and shape. */
        Table: {
            name: string;
            columns: components["schemas"]["Column"][];
            /** the primary key's columns, in its order */
            key: string[];
        };
        /** TicketOptions is what every call that issues a ticket takes. */
        TicketOptions: {
            /**
             * Format: int64
             * How long the ticket works: an hour by default, and at most 30 days.
             */
            seconds?: number;
            /** Where this replica can be reached. The default is where it listens. */
            addrs?: string[];
            /** Also give the ticket as a code to scan. */
            qr?: boolean;
        };
        /** A Tip is the last operation on one branch of an author's chain. */
        Tip: {
            author: components["schemas"]["Hex"];
            /** Format: int64 */
            seq: number;
            op: components["schemas"]["Hex"];
        };
        /** A TopUpRequest has exactly one of key and group. */
        TopUpRequest: {
            key?: components["schemas"]["Prefix"];
            /** Renews in the root the grants that were made in this group under rules 1. */
            group?: string;
            /** The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two. */
            role?: string;
            /** The one scope. A renewal needs it only if the device has the role in several. */
            scope?: string;
            /** Say what would happen, and write nothing. */
            dry_run?: boolean;
            /** The call waits up to 10 seconds until these operations are visible here. */
            after?: components["schemas"]["Prefixes"];
            /** A retry with the same id gets the first answer, and writes nothing. */
            request_id?: string;
        };
        /** ValueInfo says how one erasable value stands on this device. */
        ValueInfo: {
            /** Format: int64 */
            size: number;
            /**
             * Format: int64
             * how many of those bytes have come
             */
            received: number;
            /**
             * Format: int64
             * how many a peer has taken, until the value is shared
             */
            sent: number;
            here: boolean;
            /** `shared` is false for a value of this device's own, until a peer has said that it keeps it. */
            shared: boolean;
        };
        /** ValueStatus counts a device's erasable values. */
        ValueStatus: {
            /** Format: int64 */
            held: number;
            /**
             * Format: int64
             * of those
             */
            bytes: number;
            /**
             * Format: int64
             * `unshared` counts this device's own values that no peer has said that it keeps.
             */
            unshared: number;
            /**
             * Format: int64
             * `unconfirmed` counts its own values that a peer has said that it keeps, and that no linked peer has. That keeper may have lost its disk since.
             */
            unconfirmed?: number;
            /**
             * Format: int64
             * `missing` counts the values that the device is trying to fetch, and `over_quota` those that a quota keeps it from fetching.
             */
            missing: number;
            /** Format: int64 */
            over_quota: number;
            /**
             * Format: int64
             * `traffic` counts the bytes of values that have been sent or received in this run.
             */
            traffic: number;
        };
        /** A VerifyReport is the outcome of checking the whole history again. */
        VerifyReport: {
            ok: boolean;
            /** Format: int64 */
            ops: number;
            /** what the replica shows */
            state_hash: components["schemas"]["Hex"];
            recomputed: components["schemas"]["Hex"];
            problems: string[];
            /**
             * Format: int64
             * erasable values that are sound
             */
            values?: number;
        };
        WipeRequest: {
            /** The devices that are trusted to keep values, besides a founder who can act alone. */
            to?: components["schemas"]["Prefix"][];
            /** Give the values up without asking anybody. */
            abandon_values?: boolean;
            /** Go ahead although the device may have writes that no trusted keeper has. */
            abandon_writes?: boolean;
            /** Go ahead although the device's key is a founder's, or may be. */
            abandon_key?: boolean;
        };
        /** A Writer is a device, and how many bytes it has written or handed on. */
        Writer: {
            key: components["schemas"]["Hex"];
            name?: string;
            /**
             * Format: int64
             * under its live grants
             */
            spent: number;
            /**
             * Format: int64
             * within the last minute or two
             */
            recent: number;
        };
        /** Written is the answer to an action. */
        Written: {
            /** `op` is null if nothing was written. */
            op: components["schemas"]["Hex"] | null;
            /** `ops` has all the operations of an action, of which `op` is the last. A revocation across groups takes several. */
            ops?: components["schemas"]["Hex"][];
            /** `disputed` lists those of a revocation by time. An alert stays until the cut is moved, be it to the same place. */
            disputed?: components["schemas"]["Hex"][];
            /** `warning` is present if a revocation keeps less than was asked. */
            warning?: string;
        };
    };
    responses: {
        /** A write that gets a 4xx or a 503 has saved nothing. */
        Failure: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Failure"];
            };
        };
        /** OK */
        Executed: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Executed"];
            };
        };
        /** OK */
        Rows: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Rows"];
            };
        };
        /** OK */
        Acted: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Acted"];
            };
        };
        /** OK */
        Invitation: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Invitation"];
            };
        };
        /** OK */
        Enrolment: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Enrolment"];
            };
        };
        /** OK */
        SchemaText: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["SchemaText"];
            };
        };
        /** OK */
        Catalog: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Catalog"];
            };
        };
        /** OK */
        Proposal: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Proposal"];
            };
        };
        /** OK */
        Written: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Written"];
            };
        };
        /** OK */
        Op: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Op"];
            };
        };
        /** OK */
        Explanation: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Explanation"];
            };
        };
        /** OK */
        LogPage: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["LogPage"];
            };
        };
        /** OK */
        History: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["History"];
            };
        };
        /** OK */
        Holdings: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Holdings"];
            };
        };
        /** OK */
        Status: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Status"];
            };
        };
        /** How many copies of values were deleted, and how many had to be kept. */
        Released: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Released"];
            };
        };
        /** OK */
        Empty: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Empty"];
            };
        };
        /** OK */
        Login: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["NewLogin"];
            };
        };
        /** OK */
        Token: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Token"];
            };
        };
        /** OK */
        Ready: {
            headers: {
                [name: string]: unknown;
            };
            content: {
                "application/json": components["schemas"]["Ready"];
            };
        };
    };
    parameters: never;
    requestBodies: never;
    headers: never;
    pathItems: never;
}
