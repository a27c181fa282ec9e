// Requests and answers. Answers keep the API's own field names; see docs/api.md.

import type { TidewatchError } from "./errors.js";
import type { Params, Value } from "./json.js";
import type { components } from "./schemas.js";

type Schemas = components["schemas"];

/** A request, less the fields that the client fills in from a call's options. */
type Body<Name extends keyof Schemas> = Omit<Schemas[Name], "after" | "request_id" | "dry_run">;

/** An operation's id, a grant's id or a hash: 64 hex digits. A request may give a prefix. */
export type Id = string;
/** A device's public key: 64 hex digits. */
export type Key = string;

export type AskedHub = Schemas["AskedHub"];

export type Row = Record<string, Value>;

export interface Statement {
  sql: string;
  params?: Params;
}

export interface CallOptions {
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions {
  /** Waits up to 10 seconds until these operations are visible at this replica. */
  after?: Id | Id[];
  /** Names the write, so that a repeat saves nothing more. By default it is random, and covers this call's own retries. */
  requestId?: string;
}

export interface ActionOptions extends WriteOptions {
  /**
   * Lets a revocation, a move or a withdrawal go ahead although its dry run has `changes_answers`. Without it, that is refused.
   * It keeps a stolen decider from putting off its revocation. It is off because a caller who was told one thing may then be told another.
   * Set it once a dry run has shown what changes. There is no gain to measure. See journal/answers-stand.md.
   */
  changeAnswers?: boolean;
}

export interface ExecuteOptions extends WriteOptions {
  /**
   * Writes even while the replica is catching up, once that is known to be safe.
   * A restarted device can then write sooner. It is off because the statements read rows that may be out of date.
   * Set it for a write that does not depend on recent rows. The gain was not measured. See
   * journal/catching-up-and-repair.md.
   */
  stale?: boolean;
}

export interface QueryOptions extends CallOptions {
  after?: Id | Id[];
  /**
   * Gives each row as a list of values, in the order of `columns`.
   * That keeps columns of one name apart. It is off because objects are easier to use. Set it for SQL that the app
   * did not write. The gain was not measured. See journal/typescript-client.md.
   */
  arrays?: boolean;
  /**
   * Reads at once, even while the replica is catching up.
   * It is off because a restored device may lack even its own writes. Set it where old rows, marked as such, are
   * better than none. The gain was not measured. See journal/catching-up-and-repair.md.
   */
  stale?: boolean;
  /** A past view: these operations and their ancestors, */
  at?: Id | Id[];
  /** judged by the revocations among these and their ancestors. */
  from?: Id | Id[];
}

/** How far an answer could be relied on when it was made. */
export type Coverage = Pick<Schemas["Rows"], "synced" | "groups" | "unsynced_groups">;

export interface Answer<R> extends Coverage {
  columns: string[];
  rows: R[];
  position: number;
}

/** A live query's whole answer, in the query's order, and how it differs from the one before. */
export interface Update<R> extends Answer<R> {
  added: R[];
  removed: R[];
  /** Why `rows`, which is the last answer again, may no longer be current. The client is reconnecting, and `synced` is false. */
  error?: TidewatchError;
}

export type Written = Schemas["Written"];

export type Executed = Schemas["Executed"];

export type OpStatus = Schemas["OpStatus"];

export type Change = Schemas["Change"];

export type ConflictKind = NonNullable<Change["kind"]>;

/** A write that waits for a person's decision: a row of `tidewatch_conflicts`. */
export interface Conflict {
  id: string;
  kind: ConflictKind;
  table_name: string;
  /** The row's primary key. */
  key: Value[];
  op: Id;
  author: Key;
  time: number | bigint;
  reason: string;
  /** What it wrote to columns that are no counters, and to counters. */
  written: Record<string, Value>;
  amounts: Record<string, Value>;
  /** What the counters become if a count is applied. */
  recounts: Record<string, Value>;
  /** The writes that it clashed with. */
  others: { op: Id; author: Key; verb: Verb; amounts: Record<string, Value> }[];
}

export interface ConflictFilter {
  table?: string;
  id?: string;
  limit?: number;
}

export type Settlement = Body<"SettleRequest">;

/** A position with a digest of the log up to there, by which a replica can tell that its log is no longer the same. */
export type Bookmark = string;

export interface Fates {
  changes: Change[];
  /** Where to go on from. */
  resume: Bookmark;
  /** The same as a bare position, which may name other operations after a dropped group, a repair or a restore. */
  after: number;
}

export type Grant = Schemas["Grant"];

interface Ways extends Required<Pick<Schemas["Revocation"], "tips" | "keep_through">> {
  since: Date | string;
  keep_none: true;
  /** All that is at this replica now. Look at a dry run's `cut.last_sync_ms` first. */
  keep_all: true;
  keep_live: true;
  keep_cancelled: true;
}

type Only<Way extends keyof Ways> = Pick<Ways, Way> & { [Other in Exclude<keyof Ways, Way>]?: never };

/** Which of a revoked key's operations stay. Exactly one way must be given. */
export type Cut =
  | Only<"keep_through"> & { cancel_unordered?: boolean }
  | Only<"tips"> | Only<"since"> | Only<"keep_none"> | Only<"keep_all"> | Only<"keep_live"> | Only<"keep_cancelled">;

export interface ProcedureOptions extends CallOptions {
  /** Names the call, so that a repeat runs nothing more and gets its answer. By default it is random, and covers this call's own retries. */
  id?: string;
  /** How long to wait for the answer, up to 60,000. The default is 5,000. */
  waitMs?: number;
  /** Saves the call even while the replica is catching up. */
  stale?: boolean;
}

/** What has become of a call of a procedure. */
export type CallAnswer = Schemas["Answer"];
export type Appointment = Schemas["AppointRequest"];
export type Appointed = Schemas["Appointed"];
export type DecisionsReport = Schemas["DecisionsReport"];

/** What a revocation would keep. */
export type ProposedCut = Schemas["Cut"];

/** The Go package's `Revocation` says what each switch here gains, why it is off and when to turn it on, and names its journal entry. */
export type Revocation = Cut & Omit<Schemas["Revocation"], keyof Ways | "cancel_unordered">;

/** The one role to renew, for a device that may have been enrolled in either of two. */
export type NamedRole = Schemas["NamedRole"];

export type Action = { grants: Grant[] } | { revoke: Revocation } | { move: Move } | { withdraw: Id } | Body<"MigrateRequest">;

export type Namesake = Schemas["Namesake"];

export type GrantState = Schemas["GrantState"];

/** What an action would do. Each list stops at 1,000 entries. */
export type Effect = Schemas["Effect"];

export type Imported = Schemas["ImportReport"];

export type Entry = Schemas["Entry"];

export type LogPage = Schemas["LogPage"];

export type Op = Schemas["Op"];

export type Verb = Schemas["RowChange"]["verb"];

export type ColumnSet = Schemas["Set"];

export type Explanation = Schemas["Explanation"];

export type RowWrite = Schemas["RowWrite"];

export interface LogFilter {
  author?: Key;
  table?: string;
  /** A primary key. It needs `table`. */
  row?: Value[];
  status?: OpStatus;
}

export type Catalog = Schemas["Catalog"];

export type Peer = Schemas["Peer"];

/** Something that a person should look at, about one device, which may be this one. */
export type Alert = Schemas["Alert"];

/** What an app knows about its device. A field that is left out stays as it was. The Go package's `SetMetered` says what these gain. */
export type Conditions = Omit<Schemas["NetworkRequest"], "paused">;

export type Status = Schemas["Status"];

export type TicketOptions = Schemas["TicketOptions"];

export type Person = Schemas["Person"];

/** Gives each of a person's devices its roles in the scope `to`, and ends its grants in `from`. */
export type Move = Body<"MoveRequest">;

/** A ticket for a further device of a member's owner, which owns the same rows. It has all the member's roles, unless it names one. */
export type FurtherDevice = Omit<Schemas["InviteRequest"], "uses"> & { as: Key };

export type Invitation = Omit<Schemas["InviteRequest"], "as"> & Required<NamedRole>;

export type Ticket = Schemas["Invitation"];

export type IssuedTicket = Schemas["IssuedTicket"];

/** What a column of the type `ERASABLE TEXT` holds in place of a value's bytes. */
export type Handle = string;

export type ValueInfo = Schemas["ValueInfo"];

/** Says on whose word a device may give up its values. The Go package's `HandOver` and `Wipe` say more of each switch. */
export type HandOver = Schemas["HandOverRequest"];

export type Wipe = Schemas["WipeRequest"];

export type Released = Schemas["Released"];

export type HandedOver = Schemas["HandedOver"];

export type ValueStatus = Schemas["ValueStatus"];

/** The grant that a ticket came to. */
export type Enrolment = Schemas["Enrolment"];
