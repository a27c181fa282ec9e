import { TidewatchError } from "./errors.js";
import { decode, decodeValues, encode, type Params, toISOTime, type Value } from "./json.js";
import { FateQueue, LiveAnswer, shaped } from "./live.js";
import { followRows, type RowEvent, type RowOptions } from "./rows.js";
import { read, SharedStream } from "./shared.js";
import { asBlob, backOff, type Connection, failure, type Reader, type Request, Transport } from "./transport.js";
import type * as T from "./types.js";

const maxValueBytes = 32 << 20;

/** So many keys fit in one request. */
const keysInURL = 200;

const segment = encodeURIComponent;

// A page that is not served over HTTPS or from localhost has no crypto.randomUUID.
const newRequestId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/** Follows a stream of changes, and follows it again from the start whenever the replica's log is no longer the one that it had read. */
async function* acrossLogs<A, From>(from: From, follow: (from: From | 0) => AsyncGenerator<A, void>): AsyncGenerator<A, void> {
  for (let stream = follow(from); ; stream = follow(0)) {
    try {
      return yield* stream;
    } catch (error) {
      if (!(error instanceof TidewatchError && error.code === "not_found")) throw error;
      await backOff(0);
    }
  }
}

/** Reads the lines of a long job, up to its result. `maybeSaved` goes with a failure that comes after some lines. */
function jobResult<R>(maybeSaved: boolean): Reader<R> {
  return async (exchange, response, _, hearSession) => {
    for await (const line of exchange.lines(response)) {
      const { result, error, session } = decode<{ result?: R; error?: object; session?: string }>(line);
      hearSession(session);
      if (error) throw Object.assign(failure({ error }), { maybeSaved });
      if (result) return result;
    }
    throw new Error("the answer broke off");
  };
}

const forced = (changeAnswers?: boolean) => changeAnswers ? { change_answers: true as const } : {};

/** A revocation's time is the one `Date` that a call may have. */
const withSpeltTime = <R extends T.Revocation>(revocation: R) => ({ ...revocation, since: revocation.since instanceof Date ? toISOTime(revocation.since) : revocation.since });

function actionRequest(action: T.Action, extra: { dry_run?: true; request_id?: string; change_answers?: true }, after?: T.Id | T.Id[]): Request {
  if ("withdraw" in action) return { method: "DELETE", path: `/v1/revocations/${segment(action.withdraw)}`, query: extra };
  if ("move" in action) return { method: "POST", path: "/v1/moves", body: { ...action.move, ...extra, after } };
  const [path, body] = "revoke" in action ? ["/v1/revocations", withSpeltTime(action.revoke)] : ["grants" in action ? "/v1/grants" : "/v1/schema", action];
  return { method: "POST", path, body: { ...body, ...extra, after } };
}

/**
 * A client of one replica. Calls are retried while the replica is away or busy,
 * and a write is saved once however often it is tried. They fail with a
 * {@link TidewatchError}.
 */
export class Tidewatch {
  readonly #transport: Transport;
  readonly #stream: SharedStream;

  constructor(connection: Connection) {
    this.#transport = new Transport(connection);
    this.#stream = new SharedStream(this.#transport);
  }

  /**
   * What this client has written and seen. Every call carries it, so no replica answers without those writes, even from a disk that has gone back.
   * To outlast the client, keep it where it is not restored with the replica, and give it as the next client's `session`. Set it to "" to forget it.
   */
  get session(): string {
    return this.#transport.session.token;
  }

  set session(token: string) {
    this.#transport.session.token = token;
  }

  #get<A>(path: string, { signal }: T.CallOptions = {}, query?: Request["query"]): Promise<A> {
    return this.#transport.call({ method: "GET", path, query, signal });
  }

  /** Makes a call that writes, under the caller's request id or a new one. */
  #write<A>({ signal, requestId: given }: T.WriteOptions, request: (request_id: string) => Request): Promise<A> {
    const requestId = given || newRequestId();
    return this.#transport.call({ ...request(requestId), signal, saves: true, requestId, mayRepeat: Boolean(given) });
  }

  /** Runs one INSERT, UPDATE or DELETE. It resolves once the write is on the replica's disk. */
  execute(sql: string, params?: Params, options?: T.ExecuteOptions): Promise<T.Executed> {
    return this.transaction([{ sql, params }], options);
  }

  /** Saves all of the statements as one operation, or none of them. */
  transaction(statements: T.Statement[], { after, stale, ...options }: T.ExecuteOptions = {}): Promise<T.Executed> {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/execute", body: { statements, after, stale, request_id } }));
  }

  /** Runs a SELECT. Each row is an object, so columns of one name are refused, except with `arrays`. `R` is not checked. */
  async query<R = T.Row>(sql: string, params?: Params, { signal, arrays, ...options }: T.QueryOptions = {}): Promise<T.Answer<R>> {
    const body = { sql, params, ...options };
    const answer = await this.#transport.call<T.Answer<Value[]>>({ method: "POST", path: "/v1/query", body, signal });
    return { ...answer, rows: shaped(answer.columns, answer.rows, arrays) };
  }

  /**
   * Yields a SELECT's answer at once, whenever it changes, and after each
   * reconnection. It goes on until the loop is left or the signal aborts.
   * All of a client's live queries share one connection.
   */
  async *subscribe<R = T.Row>(sql: string, params?: Params, { signal, arrays, after, stale, at, from }: T.QueryOptions = {}): AsyncGenerator<T.Update<R>, void> {
    yield* read(this.#stream, new LiveAnswer<R>({ sql, params, after, stale, at, from }, arrays), signal);
  }

  /**
   * Yields what becomes of this device's writes: each as it is saved, and again if it is
   * overwritten, cancelled or revived, or becomes a conflict. To hear of what happens while the app is closed, keep
   * the last `resume` and pass it next time. A change may then come twice. After a dropped
   * group, a repair or a restore, it begins again from the start of the log.
   */
  fates(after?: number | T.Bookmark, { signal }: T.CallOptions = {}): AsyncGenerator<T.Fates, void> {
    return acrossLogs(after, (from) => read(this.#stream, new FateQueue(from), signal));
  }

  /** Resolves, with their keys, once some peers have saved an operation. Until then it would be lost with this device. */
  async acknowledged(op: T.Id, options?: T.CallOptions): Promise<T.Key[]> {
    for (let looks = 0; ; looks++) {
      const { acked_by } = await this.op(op, options);
      if (acked_by.length > 0) return acked_by;
      await backOff(looks, options?.signal);
    }
  }

  /**
   * Yields each operation after a position as it becomes visible, and again if its
   * status changes. It resumes where a connection broke, and may then repeat a status.
   * For "from now", pass the `position` from `status()`. To go on later, pass the last `resume`.
   * After a dropped group, a repair or a restore, it begins again from position 1.
   */
  changes(after: number | T.Bookmark, { signal }: T.CallOptions = {}): AsyncGenerator<T.Change, void> {
    return acrossLogs(after, (from) => this.#changesInOneLog(from, signal));
  }

  #changesInOneLog(after: number | T.Bookmark, signal?: AbortSignal): AsyncGenerator<T.Change, void> {
    // Lines can share a position, so the last one may be fetched again, less what was seen of it.
    const seen = new Map<T.Id, string>();
    let position = 0;
    const onOpen = (headers: Headers) => after = headers.get("Tidewatch-Resume") ?? after;
    const next = (): Request => ({ method: "GET", path: "/v1/changes", query: { after }, signal, onOpen });
    return this.#transport.follow(next, async function* (lines) {
      for await (const line of lines) {
        const change = decode<T.Change>(line);
        if (change.position !== position) seen.clear();
        position = change.position;
        after = change.resume;
        const news = `${change.status} ${change.by} ${change.conflict}`;
        if (seen.get(change.op) !== news) yield change;
        seen.set(change.op, news);
      }
    });
  }

  /**
   * Yields the rows that appear, change and vanish, from whatever cause. A copy that takes the events in order equals the tables at each `mark`.
   * After a broken connection it yields `resumed`, or `reset` if there has been no mark, and goes on from the last mark.
   * It fails with `not_found` if the replica cannot resume from there. Then begin again without `after`.
   */
  rows(options: RowOptions = {}): AsyncGenerator<RowEvent, void> {
    return followRows(this.#transport, options);
  }

  /** Asks the other hubs whom they have heard from, so that the table `tidewatch_contacts` covers their members too. Only a hub can ask. */
  async gatherContacts({ signal }: T.CallOptions = {}): Promise<T.AskedHub[]> {
    return (await this.#transport.call<{ hubs: T.AskedHub[] }>({ method: "POST", path: "/v1/contacts/gather", signal })).hubs;
  }

  /** Lists the writes that wait for a person's decision. Every device lists the same ones. */
  async conflicts({ table, id, limit = -1, ...options }: T.ConflictFilter & Omit<T.QueryOptions, "arrays"> = {}): Promise<T.Conflict[]> {
    const wanted = Object.entries({ table_name: table, id }).filter((pair): pair is [string, string] => pair[1] !== undefined);
    const sql = `SELECT * FROM tidewatch_conflicts WHERE ${[...wanted.map(([column]) => `${column} = ?`), "TRUE"].join(" AND ")} LIMIT ?`;
    const { rows } = await this.query<Record<keyof T.Conflict, Value>>(sql, [...wanted.map(([, value]) => value), limit], options);
    const decoders: Record<string, typeof decodeValues> = { key: decodeValues, written: decodeValues, amounts: decodeValues, recounts: decodeValues, others: decode };
    return rows.map((row) => {
      const fields = Object.entries(row).map(([column, value]) => [column, decoders[column]?.(value as string, this.#transport.decoding) ?? value]);
      return Object.fromEntries(fields) as T.Conflict;
    });
  }

  /** Applies or dismisses a conflict. If several devices apply one stranded write, only one of them counts. */
  settle(settlement: T.Settlement, { after, ...options }: T.WriteOptions = {}): Promise<T.Written> {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/settlements", body: { ...settlement, after, request_id } }));
  }

  /**
   * Has a group's decider run a procedure. The call is saved at once, offline too. It is `pending` if no answer comes in time,
   * and the view `answers` then shows what becomes of it. The group is "*" if the database has one decider for all its rows.
   */
  call(procedure: string, group: string, args: T.Row = {}, { id, waitMs, stale, signal }: T.ProcedureOptions = {}): Promise<T.CallAnswer> {
    return this.#write({ signal, requestId: id }, (id) => ({ method: "POST", path: "/v1/calls", body: { procedure, group, args, id, wait_ms: waitMs, stale } }));
  }

  /** Says which devices decide and witness a group's calls. It also replaces a lost one, and mends a group that has halted. */
  appoint(appointment: T.Appointment, { signal }: T.CallOptions = {}): Promise<T.Appointed> {
    return this.#transport.call({ method: "POST", path: "/v1/appointments", body: appointment, signal, saves: true });
  }

  /** Runs a group's decisions again, and names each that is not what its procedure gives. */
  verifyDecisions(group: string, { signal }: T.CallOptions = {}): Promise<T.DecisionsReport> {
    return this.#transport.call({ method: "POST", path: "/v1/decisions/verify", body: { group }, signal }, undefined, jobResult<T.DecisionsReport>(false));
  }

  #act(action: T.Action, { after, changeAnswers, ...options }: T.ActionOptions = {}): Promise<T.Written> {
    return this.#write(options, (request_id) => actionRequest(action, { request_id, ...forced(changeAnswers) }, after));
  }

  /** Gives roles to devices, as one operation. */
  grant(grants: T.Grant | T.Grant[], options?: T.WriteOptions): Promise<T.Written> {
    return this.#act({ grants: [grants].flat() }, options);
  }

  /** Gives a device another allowance. Let only a person ask for that: a thief spends one fast. */
  topUp(key: T.Key, { after, role, scope, ...options }: T.WriteOptions & T.NamedRole = {}): Promise<T.Written> {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/top-ups", body: { key, role, scope, after, request_id } }));
  }

  /** Lets this device use the grants that an operation has made for it. Let only a person ask for that. */
  async accept(op: T.Id, { signal }: T.CallOptions = {}): Promise<void> {
    await this.#transport.call({ method: "POST", path: "/v1/acceptances", body: { op }, signal, saves: true });
  }

  /** Gives a device a name, or corrects it. */
  rename(key: T.Key, name: string, { after, ...options }: T.WriteOptions = {}): Promise<T.Written> {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/names", body: { key, name, after, request_id } }));
  }

  /** Finds the devices that bear a name, and says who named each. */
  async named(name: string, options?: T.CallOptions): Promise<T.Namesake[]> {
    return (await this.#get<{ devices: T.Namesake[] }>("/v1/names", options, { name })).devices;
  }

  /** Gives the names of those among some devices that have one, by their keys. */
  async names(keys: T.Key[], options?: T.CallOptions): Promise<Map<T.Key, string>> {
    const names = new Map<T.Key, string>();
    for (let i = 0; i < keys.length; i += keysInURL) {
      const { devices } = await this.#get<{ devices: T.Namesake[] }>("/v1/names", options, { keys: keys.slice(i, i + keysInURL).join() });
      for (const { key, name } of devices) names.set(key, name);
    }
    return names;
  }

  /** Ends a device's grants, and cancels what it did beyond the cut. */
  revoke(revocation: T.Revocation, options?: T.ActionOptions): Promise<T.Written> {
    return this.#act({ revoke: revocation }, options);
  }

  /** Finds all the devices of the person whose device a key is or was. To shut a person out, revoke each. */
  person(key: T.Key, options?: T.CallOptions): Promise<T.Person> {
    return this.#get(`/v1/people/${segment(key)}`, options);
  }

  /** Moves a person's devices to another scope, wholly or not at all. Unless each is linked to this replica and has sent all its work, that takes `cancel_unsent`. */
  move(move: T.Move, options?: T.ActionOptions): Promise<T.Written> {
    return this.#act({ move }, options);
  }

  /** Takes a revocation back. */
  withdraw(revocation: T.Id, options?: Omit<T.ActionOptions, "after">): Promise<T.Written> {
    return this.#act({ withdraw: revocation }, options);
  }

  /**
   * Changes the schema to this whole new text, if that is safe. A text from `schema` begins with a line that names its versions,
   * so the call fails with `constraint` if the schema has changed since. It could undo that change. If a person may have removed that line, give the first text as `basedOn`.
   */
  migrate(schema: string, { after, basedOn, ...options }: T.WriteOptions & { basedOn?: string } = {}): Promise<T.Written> {
    return this.#write<T.Written>(options, (request_id) => actionRequest({ schema, based_on: basedOn }, { request_id }, after));
  }

  /** Says what an action would do now, and writes nothing. */
  dryRun(action: T.Action, { signal }: T.CallOptions = {}): Promise<T.Effect> {
    return this.#transport.call({ ...actionRequest(action, { dry_run: true }), signal });
  }

  /** Makes a ticket with which new devices can join. A retry may leave another, unused, to expire. */
  invite(invitation: T.Invitation | T.FurtherDevice, { signal }: T.CallOptions = {}): Promise<T.Ticket> {
    return this.#transport.call({ method: "POST", path: "/v1/invites", body: invitation, signal, saves: true });
  }

  /** Lists the tickets that this device has issued, newest first. */
  async tickets(options?: T.CallOptions): Promise<T.IssuedTicket[]> {
    return (await this.#get<{ invites: T.IssuedTicket[] }>("/v1/invites", options)).invites;
  }

  /** Stops a ticket from letting in any more devices. */
  async voidTicket(id: T.Id, { signal }: T.CallOptions = {}): Promise<void> {
    await this.#transport.call({ method: "DELETE", path: `/v1/invites/${segment(id)}`, signal, saves: true });
  }

  /** Revokes a lost device, and makes a ticket with which another takes over its name, roles and rows. */
  replace(replacement: T.Revocation & T.NamedRole & T.TicketOptions, { after, changeAnswers, ...options }: T.ActionOptions = {}): Promise<T.Written & T.Ticket> {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/replacements", body: { ...withSpeltTime(replacement), ...forced(changeAnswers), after, request_id } }));
  }

  /**
   * Stores a photo or personal data outside the log, for a row of a group. It resolves with the
   * handle to write into a column of the type `ERASABLE TEXT`, once the bytes are on the replica's disk.
   * For a column of the type `ERASABLE TEXT FOR medic`, give that `role`: only its holders can then read the value.
   */
  async putValue(contents: Blob | string | Uint8Array<ArrayBuffer>, { group, role, signal }: T.CallOptions & { group?: string; role?: string } = {}): Promise<T.Handle> {
    if (!(typeof contents === "string" || contents instanceof Blob || ArrayBuffer.isView(contents))) {
      throw new TidewatchError("bad_request", "a value must be a Blob, a string or a Uint8Array; use JSON.stringify for an object");
    }
    const file = new Blob([contents]);
    if (file.size > maxValueBytes) throw new TidewatchError("too_large", "a value may have 32 MiB");
    return (await this.#transport.call<{ handle: T.Handle }>({ method: "POST", path: "/v1/values", query: { group, role }, signal, saves: true }, file)).handle;
  }

  /**
   * Gives the bytes that a handle names, and fetches them from a peer if need be. If no peer in reach has them, it
   * fails with `timeout`, and a later call goes on from there. Any member may have chosen them: never give the blob the type of a page.
   */
  async getValue(handle: T.Handle, { signal, onProgress }: T.CallOptions & { onProgress?: (info: T.ValueInfo) => void } = {}): Promise<Blob> {
    const report = (info: T.ValueInfo) => onProgress?.(info);
    const timer = onProgress && setInterval(() => this.valueInfo(handle, { signal }).then(report, () => {}), 300);
    try {
      return await this.#transport.call({ method: "GET", path: `/v1/values/${segment(handle)}`, signal }, undefined, asBlob);
    } finally {
      clearInterval(timer);
      onProgress = undefined;
    }
  }

  /** Says how much of a value is here, and whether a peer has it. It fetches nothing. */
  valueInfo(handle: T.Handle, options?: T.CallOptions): Promise<T.ValueInfo> {
    return this.#get(`/v1/values/${segment(handle)}/info`, options);
  }

  /** Frees the room of a value that was fetched on demand. That erases nothing: to erase a value, remove its handle from the rows. */
  async evictValue(handle: T.Handle, { signal }: T.CallOptions = {}): Promise<void> {
    await this.#transport.call({ method: "POST", path: `/v1/values/${segment(handle)}/evict`, signal });
  }

  /** Deletes the copies that this device need not keep, as far as a trusted keeper confirms them: those of groups that it has left, and those beyond its cache. */
  releaseValues({ signal, ...body }: T.HandOver & T.CallOptions = {}): Promise<T.Released> {
    return this.#transport.call({ method: "POST", path: "/v1/values/release", body, signal });
  }

  /** Has a revoked device that is linked to this one hand over its values, and says whether that device may be wiped. This device is a trusted keeper. */
  askToHandOver(key: T.Key, { signal, to }: Pick<T.HandOver, "to"> & T.CallOptions = {}): Promise<T.HandedOver> {
    return this.#transport.call({ method: "POST", path: "/v1/hand-overs", body: { key, to }, signal });
  }

  /** Gives every operation here as a file, the cancelled ones too. With values for a role here, that takes `confidential`, since whoever gets the file can read them. */
  exportOps({ confidential, signal }: T.CallOptions & { confidential?: boolean } = {}): Promise<Blob> {
    return this.#transport.call({ method: "POST", path: "/v1/export", query: { confidential }, signal }, undefined, asBlob);
  }

  /** Takes in a file from `exportOps`. If it fails with `maybeSaved`, some of the file may be in. It may be repeated. */
  importOps(file: Blob, { signal }: T.CallOptions = {}): Promise<T.Imported> {
    return this.#transport.call({ method: "POST", path: "/v1/import", signal, saves: true }, file, jobResult<T.Imported>(true));
  }

  async schema(options?: T.CallOptions): Promise<string> {
    return (await this.#get<{ schema: string }>("/v1/schema", options)).schema;
  }

  /** Lists the tables, with their columns and keys, and the roles. */
  catalog(options?: T.CallOptions): Promise<T.Catalog> {
    return this.#get("/v1/catalog", options);
  }

  /** Says where an operation stands here, and which peers have saved it. */
  op(op: T.Id, options?: T.CallOptions): Promise<T.Op> {
    return this.#get(`/v1/ops/${segment(op)}`, options);
  }

  /** Says what an operation did, by whose authority, and why it is cancelled if it is. */
  explain(op: T.Id, options?: T.CallOptions): Promise<T.Explanation> {
    return this.#get(`/v1/ops/${segment(op)}/explain`, options);
  }

  /** Yields the operations that match, newest first. */
  async *log(filter: T.LogFilter = {}, options?: T.CallOptions): AsyncGenerator<T.Entry, void> {
    for (let before: number | undefined; before !== 0;) {
      const page = await this.logPage({ ...filter, before }, options);
      yield* page.ops;
      before = page.next;
    }
  }

  /** Gives one page of `log`, which may be empty though there are more. For the next, pass its `next` as `before`, unless that is 0. */
  logPage({ row, ...filter }: T.LogFilter & { before?: number } = {}, options?: T.CallOptions): Promise<T.LogPage> {
    return this.#get("/v1/log", options, { ...filter, row: row && encode(row) });
  }

  /** Lists the writes to the row with that primary key, those that lost or were cancelled too. */
  async history(table: string, key: Value[], options?: T.CallOptions): Promise<T.RowWrite[]> {
    return (await this.#get<{ writes: T.RowWrite[] }>("/v1/history", options, { table, row: encode(key) })).writes;
  }

  status(options?: T.CallOptions): Promise<T.Status> {
    return this.#get("/v1/status", options);
  }

  /** Ends the wait of a restored replica whose peers are gone for good. It then goes on without what it wrote after the backup, and may fork its key. */
  async acceptOldDisk({ signal }: T.CallOptions = {}): Promise<void> {
    await this.#transport.call({ method: "POST", path: "/v1/accept-old-disk", signal });
  }

  /** Takes the replica off the network, as to save a battery, or puts it back. Reads and writes go on. */
  async setPaused(paused: boolean, { signal }: T.CallOptions = {}): Promise<void> {
    await this.#transport.call({ method: "POST", path: "/v1/network", body: { paused }, signal });
  }

  /** Says that the link is metered or the battery low. While either is so, the device leaves relaying to its peers. */
  async setConditions(conditions: T.Conditions, { signal }: T.CallOptions = {}): Promise<void> {
    await this.#transport.call({ method: "POST", path: "/v1/network", body: conditions, signal });
  }

  /** Deletes this device's copy of a group that it no longer follows, and releases its values. Positions from before mean nothing afterwards. */
  dropGroup(group: string, { signal, to = [], abandon_values }: T.HandOver & T.CallOptions = {}): Promise<T.Released> {
    const keepers = new URLSearchParams(to.map((key) => ["to", key]));
    return this.#transport.call({ method: "DELETE", path: `/v1/groups/${segment(group)}?${keepers}`, query: { abandon_values }, signal, saves: true });
  }

  /**
   * Hands over what only this device has, and then deletes its folder and stops the replica.
   * It fails with `constraint`, and deletes nothing, while the device may have the last copy of a value or a write.
   */
  async wipe({ signal, ...body }: T.Wipe & T.CallOptions = {}): Promise<void> {
    await this.#transport.call({ method: "POST", path: "/v1/wipe", body, signal, saves: true });
  }

  /** Dials `HOST:PORT`, `KEY@HOST:PORT` or a multiaddr, and keeps redialling it. */
  async addPeer(addr: string, { signal }: T.CallOptions = {}): Promise<void> {
    await this.#transport.call({ method: "POST", path: "/v1/peers", body: { addr }, signal });
  }

  /** Closes the link to a peer, and forgets it. It is no error if there is none. */
  async dropPeer(key: T.Key, { signal }: T.CallOptions = {}): Promise<void> {
    try {
      await this.#transport.call({ method: "DELETE", path: `/v1/peers/${segment(key)}`, signal });
    } catch (error) {
      if (!(error instanceof TidewatchError && error.code === "not_found")) throw error;
    }
  }
}
