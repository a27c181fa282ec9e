// Requests and answers. Answers keep the API's own field names; see docs/api.md.

import type { TidewatchError } from "./errors.js";
import type { Params, Value } from "./json.js";
import type { components } from "./schemas.js";

type Schemas = components["schemas"];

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
export interface Coverage {
  /** The replica had a link to a member that it had caught up with. */
  synced: boolean;
  /** With groups: those that the answer covers, or just `*` for all. */
  groups?: string[];
  /** Those of them whose rows may be out of date or missing. */
  unsynced_groups?: string[];
}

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

export interface Written {
  /** Null if there was nothing to write. */
  op: Id | null;
  /** All the operations of an action, of which `op` is the last. A revocation across groups takes several. */
  ops?: Id[];
  /** Of a revocation by time: see `ProposedCut`. An alert stays until the cut is moved, be it to the same place. */
  disputed?: Id[];
  /** Present if a revocation keeps less than was asked. */
  warning?: string;
}

export interface Executed extends Written {
  rows_affected: number;
  /** One for each statement. `rows` is what a query or a RETURNING gave. */
  results?: { columns: string[]; rows: Value[][]; rows_affected: number; last_insert_id: number | bigint | null }[];
}

export type OpStatus = Schemas["OpStatus"];

export interface Change {
  position: number;
  op: Id;
  author: Key;
  status: OpStatus;
  /** This is a write of this device's, and the concurrent write `by` has beaten some of it. */
  overwritten?: true;
  by?: Id;
  /** A change of this write of this device's has come to be listed among the conflicts, with this id and `kind`. */
  conflict?: string;
  kind?: ConflictKind;
  /** Where to go on from after this change. */
  resume: Bookmark;
}

export type ConflictKind = "stranded" | "barred" | "hidden" | "entered_again" | "saved_back" | "copied";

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

export interface Settlement {
  conflict: string;
  decision: "apply" | "dismiss";
  /** The primary key of the row that a stranded write is applied to, if that is not its own. */
  row?: Value[];
  /** Values that replace those of a stranded write or of a hidden row. */
  set?: Record<string, Value>;
}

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

interface Ways {
  /** `cut.tips` of a dry run. It keeps just what that showed, whatever has arrived since. */
  tips: Id[];
  keep_through: Id | Id[];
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
export type Revocation = Cut & {
  key: Key;
  /** End only the key's grants of this role. With `scope`, end only those in that scope. */
  role?: string;
  scope?: string;
  /** Go ahead although the replica has left out a group that it manages, where the key may keep a grant. */
  partial?: boolean;
  /** Go ahead although other keys that stay members lose work. */
  cancel_bystanders?: boolean;
  /** With `keep_all`, `keep_live` or `keep_cancelled`, leave out the warning that the device may have the last copies of erasable values. */
  abandon_values?: boolean;
  /** Replace the cut of the key's standing revocations with this one. */
  move?: boolean;
};

/** The one role to renew, for a device that may have been enrolled in either of two. */
export interface NamedRole {
  role?: string;
  scope?: string;
}

export type Action = { grants: Grant[] } | { revoke: Revocation } | { move: Move } | { withdraw: Id } | { schema: string };

export type Namesake = Schemas["Namesake"];

export type GrantState = Schemas["GrantState"];

/** What an action would do. Each list stops at 1,000 entries. */
export type Effect = Schemas["Effect"];

export type Imported = Schemas["ImportReport"];

export type Entry = Schemas["Entry"];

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

/** What an app knows about its device. A field that is left out stays as it was. */
export interface Conditions {
  /**
   * Leaves relaying to the peers: 37 operations in place of 1,236, in a simulated mesh of 20. It is off because they
   * must then do that work. Set it while the link is paid for by the byte. See journal/apps.md.
   */
  metered?: boolean;
  /**
   * Has the effect of `metered`, and is off for the same reason. Set it while the battery is low. The energy saved
   * was not measured. See journal/apps.md.
   */
  battery_low?: boolean;
}

export type Status = Schemas["Status"];

export interface TicketOptions {
  /** How long the ticket works: an hour by default. */
  seconds?: number;
  addrs?: string[];
  /**
   * Also gives the ticket as a QR code.
   * A phone can then scan the ticket. It is off because it lengthens the answer. Set it to show the ticket on a
   * screen. The gain was not measured. See journal/invites.md.
   */
  qr?: boolean;
}

export type Person = Schemas["Person"];

/** Gives each of a person's devices its roles in the scope `to`, and ends its grants in `from`. */
export interface Move {
  /** Any of the person's devices. */
  key: Key;
  from: string;
  to: string;
  /** Move only this role. */
  role?: string;
}

/** A ticket for a further device of a member's owner, which owns the same rows. It has all the member's roles, unless it names one. */
export interface FurtherDevice extends Omit<Invitation, "role" | "scope" | "uses">, NamedRole {
  as: Key;
}

export interface Invitation extends TicketOptions {
  role: string;
  scope: string;
  /** For the new device. On a ticket for several, each may ask for its own instead. */
  name?: string;
  /** For the inviter's list. */
  label?: string;
  /** How many devices may join with it: one by default. */
  uses?: number;
}

export interface Ticket {
  id: Id;
  ticket: string;
  /** How many such devices the inviter's allowance can pay for. It is absent if there is no limit. */
  affords?: number;
  /** Rows in which 1 is dark. */
  qr?: string[];
  expires: string;
  addrs: string[];
}

export interface IssuedTicket extends Required<Omit<Invitation, keyof TicketOptions>> {
  id: Id;
  joined: Key[];
  issued: string;
  expires: string;
  status: "open" | "used" | "expired" | "void";
}

/** What a column of the type `ERASABLE TEXT` holds in place of a value's bytes. */
export type Handle = string;

export type ValueInfo = Schemas["ValueInfo"];

/** Says on whose word a device may give up its values. The Go package's `HandOver` and `Wipe` say more of each switch. */
export interface HandOver {
  /** The keepers that are trusted, besides a founder who can act alone. */
  to?: Key[];
  /** Give the values up without asking anybody. */
  abandon_values?: boolean;
}

export interface Wipe extends HandOver {
  /** Go ahead although the device may have writes that no peer has. */
  abandon_writes?: boolean;
}

export interface Released {
  released: number;
  /** The copies that no trusted keeper has confirmed. */
  kept: number;
}

export interface HandedOver {
  may_wipe: boolean;
  /** Why the device must not be wiped yet. */
  reason?: string;
}

export type ValueStatus = Schemas["ValueStatus"];

/** The grant that a ticket came to. */
export interface Enrolment extends Grant {
  db: Id;
  /** The operation that made the grant. Once it is visible, the device has all that its inviter had. */
  op: Id;
  /** Set if the device replaces another, whose rows stay with the lost key. */
  warning?: string;
}
