// Generated from clients/typescript by npm run bundle.

// src/errors.ts
var apiCodes = [
  "syntax",
  "bad_request",
  "unauthorized",
  "forbidden",
  "not_found",
  "constraint",
  "too_large",
  "allowance_spent",
  "cross_partition",
  "upgrade_needed",
  "ticket_wrong",
  "ticket_used",
  "ticket_void",
  "ticket_expired",
  "catching_up",
  "lost_write",
  "overloaded",
  "timeout",
  "disk_full",
  "internal"
];
var isApiCode = (code) => apiCodes.some((known) => known === code);
var TidewatchError = class extends Error {
  constructor(code, message, options) {
    super(message, options);
    this.code = code;
  }
  code;
  name = "TidewatchError";
  /**
   * True if a write may have been saved all the same, as when an answer was lost.
   * To find out, repeat it with this error's `requestId`.
   */
  maybeSaved = false;
  requestId;
};

// src/json.ts
var Real = class {
  constructor(real2) {
    this.real = real2;
  }
  real;
  valueOf() {
    return this.real;
  }
  toString() {
    return String(this.real).replace(/^-?\d+$/, "$&.0");
  }
};
var real = (n) => new Real(n);
var bad = (message) => new TidewatchError("bad_request", message);
function encodeReal(n) {
  if (Number.isNaN(n)) throw bad("NaN is not a SQL value");
  if (!Number.isFinite(n)) return n > 0 ? "9e999" : "-9e999";
  return n.toExponential();
}
function toBase64(bytes) {
  let binary = "";
  for (let i = 0; i < bytes.length; i += 8192) binary += String.fromCharCode(...bytes.subarray(i, i + 8192));
  return btoa(binary);
}
function toISOTime(time) {
  if (Number.isNaN(time.getTime())) throw bad("an invalid Date names no time");
  if (time.getUTCFullYear() < 0 || time.getUTCFullYear() > 9999) throw bad("SQLite's times are from the year 0 to 9999");
  return time.toISOString();
}
function toSQLTime(time) {
  return toISOTime(time).replace("T", " ").replace(/(\.000)?Z/, "");
}
function fromSQLTime(text) {
  const time = new Date(text.replace(/[ T]([\d:.]+) ?(Z|[+-]\d\d:\d\d)?$/, (_, clock, zone = "Z") => `T${clock}${zone}`));
  if (Number.isNaN(time.getTime())) throw bad(`${JSON.stringify(text)} is not a time`);
  return time;
}
var halfOfPair = /\p{Cs}/u;
function isPlain(v) {
  if (typeof v === "string") return !halfOfPair.test(v);
  if (typeof v === "number") return Number.isInteger(v) ? Number.isSafeInteger(v) : Number.isFinite(v);
  if (typeof v !== "object" || v === null) return v === null || typeof v === "boolean";
  if (Array.isArray(v)) {
    for (const item of v) if (!isPlain(item)) return false;
    return true;
  }
  return Object.getPrototypeOf(v) === Object.prototype && Object.entries(v).every(([name, field]) => isPlain(name) && (field === void 0 || isPlain(field)));
}
function encode(v) {
  if (v === null || typeof v === "boolean") return String(v);
  if (typeof v === "number") return Number.isSafeInteger(v) ? String(v) : encodeReal(v);
  if (typeof v === "bigint") {
    if (BigInt.asIntN(64, v) !== v) throw bad(`${v} does not fit in 64 bits`);
    return String(v);
  }
  if (typeof v === "string") {
    if (halfOfPair.test(v)) throw bad("a string holds half of a surrogate pair");
    return JSON.stringify(v);
  }
  if (v instanceof Real) return Number.isFinite(v.real) ? String(v) : encodeReal(v.real);
  if (v instanceof Uint8Array) return `{"blob":"${toBase64(v)}"}`;
  if (v instanceof Date) throw bad("a Date is not a SQL value; send toSQLTime(date), and read it back with fromSQLTime(text)");
  if (typeof v !== "object") throw bad(`${typeof v} is not a SQL value; for no value, use null`);
  if (isPlain(v)) return JSON.stringify(v);
  if (Array.isArray(v)) return `[${Array.from(v, encode)}]`;
  const given = Object.entries(v).filter(([, field]) => field !== void 0);
  return `{${given.map(([name, field]) => `${encode(name)}:${encode(field)}`)}}`;
}
var token = /\\.|"|-?\d[\d.e+-]*/gi;
var numberMark = "\0";
var integer = /^-?\d+$/;
function markNumbers(json, { reals }) {
  const isChanged = (t) => integer.test(t) ? t.length >= 16 && !Number.isSafeInteger(Number(t)) : reals && Number.isInteger(Number(t));
  let quoted = false;
  return json.replace(token, (t) => {
    if (t === '"') quoted = !quoted;
    return !quoted && isChanged(t) ? JSON.stringify({ [numberMark]: t }) : t;
  });
}
var reviveNumber = (digits) => integer.test(digits) ? BigInt(digits) : new Real(Number(digits));
function revive(v) {
  if (typeof v !== "object" || v === null) return v;
  if (Array.isArray(v)) return v.map(revive);
  if (numberMark in v) return reviveNumber(v[numberMark]);
  if ("blob" in v) return Uint8Array.from(atob(v.blob), (c) => c.charCodeAt(0));
  return Object.fromEntries(Object.entries(v).map(([name, field]) => [name, name === "amounts" ? reviveColumns(field) : revive(field)]));
}
function reviveColumns(columns) {
  return Object.fromEntries(Object.entries(columns).map(([name, value]) => [name, revive(value)]));
}
function decode(json, decoding = {}) {
  return decoding.reals || /\d{16}|"blob"/.test(json) ? revive(JSON.parse(markNumbers(json, decoding))) : JSON.parse(json);
}
function decodeValues(json, decoding = {}) {
  const parsed = JSON.parse(markNumbers(json, decoding));
  if (typeof parsed !== "object" || parsed === null || numberMark in parsed) throw bad(`${json} is neither a list nor an object`);
  return Array.isArray(parsed) ? revive(parsed) : reviveColumns(parsed);
}

// src/live.ts
function shaped(columns, rows, arrays) {
  if (arrays) return rows;
  const repeated = columns.find((name, i) => columns.indexOf(name) !== i);
  if (repeated !== void 0) {
    throw new TidewatchError("bad_request", `two columns are named "${repeated}"; rename one with AS, or pass { arrays: true }`);
  }
  return rows.map((row) => Object.fromEntries(columns.map((name, i) => [name, row[i]])));
}
function without(rows, taken) {
  if (taken.length === 0) return rows;
  const copies = /* @__PURE__ */ new Map();
  for (const key of taken.map(encode)) copies.set(key, (copies.get(key) ?? 0) + 1);
  return rows.filter((row) => {
    const key = encode(row), left = copies.get(key);
    if (left) copies.set(key, left - 1);
    return !left;
  });
}
var LiveAnswer = class {
  constructor(query, arrays) {
    this.query = query;
    this.arrays = arrays;
    encode(query);
  }
  query;
  arrays;
  #latest = { columns: [], rows: [], position: 0, synced: false };
  #taken = this.#latest;
  request() {
    return { query: this.query };
  }
  hear(event, data) {
    if (event === "rows") this.#latest = data;
    if (event !== "change") return;
    const { added, removed: _, order, ...standing } = data;
    const { columns, rows } = this.#latest;
    const all = rows.concat(added);
    this.#latest = { columns, rows: order.flatMap(([start, length]) => all.slice(start, start + length)), ...standing };
  }
  /** Marks the latest answer as not current, until the next comes. */
  interrupt(error) {
    const hasAnswered = this.#latest.columns.length > 0;
    if (hasAnswered && !this.#latest.error) this.#latest = { ...this.#latest, synced: false, error };
  }
  take() {
    const before = this.#taken;
    const { columns, rows, ...standing } = this.#latest;
    if (before === this.#latest) return;
    this.#taken = this.#latest;
    const sameShape = encode(columns) === encode(before.columns);
    return {
      columns,
      rows: shaped(columns, [...rows], this.arrays),
      added: shaped(columns, sameShape ? without(rows, before.rows) : rows, this.arrays),
      removed: shaped(before.columns, sameShape ? without(before.rows, rows) : before.rows, this.arrays),
      ...standing
    };
  }
};
var FateQueue = class {
  constructor(from) {
    this.from = from;
  }
  from;
  #unread;
  request() {
    return { fates: typeof this.from === "string" ? { resume: this.from } : { after: this.from } };
  }
  hear(_, data) {
    const heard = data;
    this.from = heard.resume;
    this.#unread = { ...heard, changes: (this.#unread?.changes ?? []).concat(heard.changes) };
  }
  take() {
    const unread = this.#unread;
    this.#unread = void 0;
    return unread;
  }
};

// src/exchange.ts
var longestTimerMs = 2 ** 31 - 1;
var Exchange = class {
  #ended = new AbortController();
  /** Aborts when the try is over, for whatever reason. */
  signal;
  #patienceMs;
  constructor(patienceMs, caller) {
    this.#patienceMs = Math.min(patienceMs, longestTimerMs);
    this.signal = caller ? AbortSignal.any([caller, this.#ended.signal]) : this.#ended.signal;
  }
  /** Takes a step. It fails if the caller aborts, or if the step outlasts the patience. */
  async wait(step) {
    this.signal.throwIfAborted();
    const timer = setTimeout(() => this.#ended.abort(new Error(`nothing has come for ${Math.round(this.#patienceMs / 1e3)} s`)), this.#patienceMs);
    let fail = () => {
    };
    try {
      return await new Promise((resolve, reject) => {
        fail = () => reject(this.signal.reason);
        this.signal.addEventListener("abort", fail);
        step().then(resolve, reject);
      });
    } finally {
      clearTimeout(timer);
      this.signal.removeEventListener("abort", fail);
    }
  }
  async *#chunks({ body }) {
    if (!body) return;
    const reader = body.getReader();
    try {
      for (; ; ) {
        const { done, value } = await this.wait(() => reader.read());
        if (done) return;
        yield value;
      }
    } finally {
      reader.cancel().catch(() => {
      });
    }
  }
  async text(response) {
    const decoder = new TextDecoder();
    let text = "";
    for await (const chunk of this.#chunks(response)) text += decoder.decode(chunk, { stream: true });
    return text;
  }
  /** The runtime gathers the parts, since a browser can keep a large file on its disk. */
  blob(response) {
    const chunks = this.#chunks(response);
    const body = new ReadableStream({
      async pull(parts) {
        const { done, value } = await chunks.next();
        if (done) parts.close();
        else parts.enqueue(value);
      }
    });
    return new Response(body, { headers: response.headers }).blob();
  }
  /** Yields whole lines, but for the empty ones of a heartbeat. A line that a broken connection cuts short is dropped. */
  async *lines(response) {
    const decoder = new TextDecoder();
    let begun = "";
    for await (const chunk of this.#chunks(response)) {
      const parts = decoder.decode(chunk, { stream: true }).split("\n");
      parts[0] = begun + parts[0];
      begun = parts.pop();
      yield* parts.filter(Boolean);
    }
  }
  end() {
    this.#ended.abort();
  }
};

// src/session.ts
var sessionHeader = "Tidewatch-Session";
var version = "s1";
var separator = "~";
var mostBytes = 3e3;
var receiptsOf = (token2) => token2.split(separator).slice(1);
var positionOf = (receipt) => Number(receipt.split(".")[2]);
function covers(receipt, other) {
  const seriesOf = (receipt2) => receipt2.split(".", 2).join();
  return receipt === other || seriesOf(receipt) === seriesOf(other) && positionOf(other) > 0 && positionOf(receipt) >= positionOf(other);
}
function isOfLog(receipt) {
  const bytes = atob(receipt.slice(receipt.lastIndexOf(".") + 1).replaceAll("-", "+").replaceAll("_", "/"));
  let at = 16;
  for (let varints = 0; varints < 2 && at < bytes.length; at++) varints += Number(bytes.charCodeAt(at) < 128);
  return bytes.charCodeAt(at + 32) === 0;
}
var Session = class {
  /** What the next call sends. It is empty at first. */
  token;
  constructor(token2 = "") {
    this.token = token2;
  }
  /** Takes in the token of an answer, whose call had sent another. */
  hear(sent, answered) {
    if (!answered?.startsWith(version) || answered === sent) return;
    const given = receiptsOf(answered), shown = receiptsOf(sent);
    let receipts = receiptsOf(this.token).filter((receipt) => given.includes(receipt) || !shown.includes(receipt));
    for (const receipt of given.filter((receipt2) => !shown.includes(receipt2))) {
      const isRival = (held) => held === receipt || !given.includes(held);
      if (receipts.some((held) => isRival(held) && covers(held, receipt))) continue;
      receipts = [...receipts.filter((held) => !(isRival(held) && covers(receipt, held))), receipt];
    }
    while ((this.token = [version, ...receipts].join(separator)).length > mostBytes) receipts.splice(Math.max(receipts.slice(0, -1).findIndex(isOfLog), 0), 1);
  }
};

// src/transport.ts
var passing = ["unreachable", "catching_up", "overloaded"];
var inDoubt = ["unreachable", "aborted", "internal", "disk_full"];
var verdicts = ["syntax", "forbidden", "constraint", "allowance_spent", "cross_partition"];
var streamPatienceMs = 3e4;
var callPatienceMs = 3e5;
var slowestBytesPerMs = 10;
var unavailable = ["catching_up", "overloaded", "timeout"];
function failure(body, source = "a stream") {
  const error = body?.error;
  if (isApiCode(error?.code)) return new TidewatchError(error.code, error.message);
  return new TidewatchError("unreachable", `no answer from the replica: ${source} came with none of the API's errors`);
}
function parsedIfJSON(text) {
  try {
    return JSON.parse(text);
  } catch {
    return void 0;
  }
}
function refusal(body, status) {
  const source = `the status ${status}`, error = failure(body, source);
  const isOwn = inDoubt.includes(error.code) || status === 503 || status >= 400 && status < 500 && !unavailable.includes(error.code);
  return isOwn ? error : failure(void 0, source);
}
async function asJSON(exchange, response, decoding) {
  const answer = decode(await exchange.text(response), decoding);
  if (answer?.error) throw refusal(answer, response.status);
  return answer;
}
var asBlob = (exchange, response) => exchange.blob(response);
function classify(cause, signal) {
  if (cause instanceof TidewatchError) return Object.assign(new TidewatchError(cause.code, cause.message, { cause: cause.cause }), { maybeSaved: cause.maybeSaved });
  if (signal?.aborted) return new TidewatchError("aborted", "the call was aborted", { cause });
  return new TidewatchError("unreachable", `no answer from the replica: ${cause}`, { cause });
}
function backOff(failures, signal, longestMs = 2e3) {
  return sleep(Math.min(longestMs, 50 * 2 ** failures) * (0.5 + Math.random() / 2), signal);
}
function sleep(ms, signal) {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
    if (signal?.aborted) wake();
  });
}
var Transport = class {
  // Private, so that logging a client does not print the token.
  #connection;
  session;
  decoding;
  constructor(connection) {
    if (typeof connection.url === "string") new URL("/", connection.url);
    this.#connection = connection;
    this.session = new Session(connection.session);
    this.decoding = { reals: connection.reals };
  }
  async #send(exchange, { method, path, query = {} }, body, accept = "*/*") {
    const { url: base, token: token2, fetch: send = fetch } = this.#connection;
    const url = new URL(path, typeof base === "string" ? base : await exchange.wait(async () => base()));
    for (const [name, value] of Object.entries(query)) {
      for (const each of [value ?? []].flat()) url.searchParams.append(name, String(each));
    }
    const session = this.session.token;
    const headers = { Authorization: `Bearer ${token2}`, "Content-Type": "application/json", Accept: accept, ...session && { [sessionHeader]: session } };
    const response = await exchange.wait(() => send(url, { method, headers, body, signal: exchange.signal, redirect: "manual", cache: "no-store" }));
    this.session.hear(session, response.headers.get(sessionHeader));
    if (!response.ok) throw refusal(parsedIfJSON(await exchange.text(response)), response.status);
    return response;
  }
  /** Tries a request once, and yields the lines of its answer. */
  async *once(request) {
    const exchange = new Exchange(streamPatienceMs, request.signal);
    try {
      const response = await this.#send(exchange, request, request.body && encode(request.body), "*/*; heartbeat=true");
      request.onOpen?.(response.headers);
      yield* exchange.lines(response);
    } finally {
      exchange.end();
    }
  }
  async #try(request, body, read2) {
    const uploadMs = body instanceof Blob ? body.size / slowestBytesPerMs : 0;
    const exchange = new Exchange(callPatienceMs + uploadMs, request.signal);
    try {
      const response = await this.#send(exchange, request, body);
      return await read2(exchange, response, this.decoding, (token2) => this.session.hear(response.headers.get(sessionHeader) ?? "", token2));
    } finally {
      exchange.end();
    }
  }
  /** Tells the app of a failure that will be retried. */
  retrying(error) {
    this.#connection.onRetry?.(error);
  }
  /** Makes a call that is safe to repeat, until it has an answer or its time is up. */
  async call(request, file, read2 = asJSON) {
    const { retryForMs = 3e4, onRetry } = this.#connection;
    const body = file ?? (request.body && encode(request.body));
    const deadline = performance.now() + retryForMs;
    let maybeSaved = false;
    for (let failures = 0; ; failures++) {
      try {
        return await this.#try(request, body, read2);
      } catch (cause) {
        const error = classify(cause, request.signal);
        maybeSaved ||= error.maybeSaved || request.saves === true && inDoubt.includes(error.code);
        const mayBeSavedBefore = request.mayRepeat === true && !verdicts.includes(error.code);
        Object.assign(error, { maybeSaved: maybeSaved || mayBeSavedBefore, requestId: request.requestId });
        if (!passing.includes(error.code) || performance.now() >= deadline) throw error;
        onRetry?.(error);
        await backOff(failures, request.signal);
      }
    }
  }
  /**
   * Keeps a stream open, and yields what read makes of each connection's lines.
   * It ends when the signal aborts, and throws only what a retry cannot cure.
   */
  async *follow(next, read2) {
    for (let failures = 0; ; failures++) {
      const request = next();
      let error = new TidewatchError("unreachable", "the replica ended the stream");
      try {
        for await (const item of read2(this.once(request))) {
          if (request.signal?.aborted) return;
          failures = 0;
          yield item;
        }
      } catch (cause) {
        error = classify(cause, request.signal);
      }
      if (request.signal?.aborted) return;
      if (!passing.includes(error.code)) throw error;
      this.retrying(error);
      await backOff(failures, request.signal);
    }
  }
};

// src/rows.ts
function eventOf({ table, rows, keys, ...rest }) {
  if (!table) return rest;
  const columns = table.columns.map((column) => column.name);
  return { ...rest, table, ...rows && { rows: shaped(columns, rows) }, ...keys && { keys: shaped(table.key, keys) } };
}
function followRows(transport, { tables, after, signal }) {
  const next = () => ({ method: "GET", path: "/v1/rows", query: { table: tables, after }, signal });
  return transport.follow(next, async function* (lines) {
    for await (const text of lines) {
      const line = decode(text, transport.decoding);
      if (line.error) throw failure(line);
      after = line.mark?.resume ?? after;
      yield eventOf(line);
    }
  });
}

// src/shared.ts
var Link = class {
  abort = new AbortController();
  /** The replica's name for the stream, once it has said. */
  stream;
  opened = /* @__PURE__ */ new Map();
  /** The session token that each of those was opened with. */
  tokens = /* @__PURE__ */ new WeakMap();
  /** Edits go one after another, so that a close never overtakes its open. */
  edits = Promise.resolve();
};
var SharedStream = class {
  #transport;
  /** Each subscriber, with its failures in a row and whether it is resting after one. */
  #wanted = /* @__PURE__ */ new Map();
  #link;
  #lastId = 0;
  constructor(transport) {
    this.#transport = transport;
  }
  add(subscriber) {
    this.#wanted.set(subscriber, { failures: 0, resting: false });
    if (this.#link) this.#edit(this.#link);
    else void this.#connect();
  }
  remove(subscriber) {
    if (!this.#wanted.delete(subscriber) || !this.#link) return;
    if (this.#wanted.size > 0) return this.#edit(this.#link);
    this.#link.abort.abort();
    this.#link = void 0;
  }
  #fail(subscribers, error) {
    for (const subscriber of [...subscribers]) {
      this.remove(subscriber);
      subscriber.fail(error);
    }
  }
  /** Keeps a connection open until the last subscriber is removed. */
  async #connect(failures = 0) {
    const link = this.#link = new Link();
    let error = new TidewatchError("unreachable", "the replica ended the stream");
    try {
      for await (const text of this.#transport.once({ method: "POST", path: "/v1/streams", signal: link.abort.signal })) {
        const line = decode(text, this.#transport.decoding);
        if ("event" in line) failures = 0;
        this.#dispatch(link, line);
      }
    } catch (cause) {
      error = classify(cause);
    }
    link.stream = void 0;
    if (this.#link !== link) return;
    if (!passing.includes(error.code)) return this.#fail(this.#wanted.keys(), error);
    for (const subscriber of this.#wanted.keys()) subscriber.interrupt?.(error);
    const resting = this.#link = new Link();
    link.abort.abort();
    this.#transport.retrying(error);
    await backOff(failures, resting.abort.signal);
    if (this.#link === resting) void this.#connect(failures + 1);
  }
  #dispatch(link, line) {
    if ("stream" in line) {
      link.stream = line.stream;
      return this.#edit(link);
    }
    const subscriber = link.opened.get(line.id), state = subscriber && this.#wanted.get(subscriber);
    if (!state) return;
    if (line.event !== "error") {
      state.failures = 0;
      return subscriber.hear(line.event, line.data);
    }
    link.opened.delete(line.id);
    this.#transport.session.hear(link.tokens.get(subscriber) ?? "", line.session);
    const error = failure(line.data);
    if (!passing.includes(error.code)) return this.#fail([subscriber], error);
    this.#transport.retrying(error);
    subscriber.interrupt?.(error);
    state.resting = true;
    void backOff(state.failures++, link.abort.signal).then(() => {
      state.resting = false;
      if (this.#link) this.#edit(this.#link);
    });
  }
  #edit(link) {
    link.edits = link.edits.then(() => this.#reconcile(link));
  }
  /** Tells the replica, in one call, how what is wanted differs from what is open. */
  async #reconcile(link) {
    if (!link.stream) return;
    const close = [...link.opened].filter(([, subscriber]) => !this.#wanted.has(subscriber)).map(([id]) => id);
    for (const id of close) link.opened.delete(id);
    const present = new Set(link.opened.values());
    const fresh = [...this.#wanted].filter(([subscriber, { resting }]) => !resting && !present.has(subscriber)).map(([subscriber]) => subscriber);
    const open = fresh.map((subscriber) => {
      link.opened.set(++this.#lastId, subscriber);
      link.tokens.set(subscriber, this.#transport.session.token);
      return { id: this.#lastId, ...subscriber.request() };
    });
    await this.#send(link, open, close);
  }
  /** Sends an edit. One that is refused whole is sent again in parts, so that only the subscription at fault ends. */
  async #send(link, open, close) {
    const parts = open.length + Math.min(close.length, 1);
    if (parts === 0 || link.abort.signal.aborted) return;
    try {
      const path = `/v1/streams/${link.stream}`;
      for await (const _ of this.#transport.once({ method: "POST", path, body: { open, close }, signal: link.abort.signal })) ;
    } catch (cause) {
      const error = classify(cause);
      if (error.code !== "bad_request" && error.code !== "too_large") return link.abort.abort();
      if (parts === 1) return this.#fail(open.flatMap(({ id }) => link.opened.get(id) ?? []), error);
      await this.#send(link, [], close);
      for (const one of open) await this.#send(link, [one], []);
    }
  }
};
async function* read(stream, inbox, signal) {
  let wake = () => {
  };
  let failed;
  const subscriber = {
    request: () => inbox.request(),
    hear(event, data) {
      inbox.hear(event, data);
      wake();
    },
    interrupt(error) {
      inbox.interrupt?.(error);
      wake();
    },
    fail(error) {
      failed = error;
      wake();
    }
  };
  const stop = () => {
    stream.remove(subscriber);
    wake();
  };
  if (signal?.aborted) return;
  signal?.addEventListener("abort", stop);
  stream.add(subscriber);
  try {
    while (!signal?.aborted) {
      const item = inbox.take();
      if (item !== void 0) yield item;
      else if (failed) throw failed;
      else await new Promise((resolve) => wake = resolve);
    }
  } finally {
    signal?.removeEventListener("abort", stop);
    stop();
  }
}

// src/client.ts
var maxValueBytes = 32 << 20;
var keysInURL = 200;
var segment = encodeURIComponent;
var newRequestId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
async function* acrossLogs(from, follow) {
  for (let stream = follow(from); ; stream = follow(0)) {
    try {
      return yield* stream;
    } catch (error) {
      if (!(error instanceof TidewatchError && error.code === "not_found")) throw error;
      await backOff(0);
    }
  }
}
function jobResult(maybeSaved) {
  return async (exchange, response, _, hearSession) => {
    for await (const line of exchange.lines(response)) {
      const { result, error, session } = decode(line);
      hearSession(session);
      if (error) throw Object.assign(failure({ error }), { maybeSaved });
      if (result) return result;
    }
    throw new Error("the answer broke off");
  };
}
var forced = (changeAnswers) => changeAnswers ? { change_answers: true } : {};
var withSpeltTime = (revocation) => ({ ...revocation, since: revocation.since instanceof Date ? toISOTime(revocation.since) : revocation.since });
function actionRequest(action, extra, after) {
  if ("withdraw" in action) return { method: "DELETE", path: `/v1/revocations/${segment(action.withdraw)}`, query: extra };
  if ("move" in action) return { method: "POST", path: "/v1/moves", body: { ...action.move, ...extra, after } };
  const [path, body] = "revoke" in action ? ["/v1/revocations", withSpeltTime(action.revoke)] : ["grants" in action ? "/v1/grants" : "/v1/schema", action];
  return { method: "POST", path, body: { ...body, ...extra, after } };
}
var Tidewatch = class {
  #transport;
  #stream;
  constructor(connection) {
    this.#transport = new Transport(connection);
    this.#stream = new SharedStream(this.#transport);
  }
  /**
   * What this client has written and seen. Every call carries it, so no replica answers without those writes, even from a disk that has gone back.
   * To outlast the client, keep it where it is not restored with the replica, and give it as the next client's `session`. Set it to "" to forget it.
   */
  get session() {
    return this.#transport.session.token;
  }
  set session(token2) {
    this.#transport.session.token = token2;
  }
  #get(path, { signal } = {}, query) {
    return this.#transport.call({ method: "GET", path, query, signal });
  }
  /** Makes a call that writes, under the caller's request id or a new one. */
  #write({ signal, requestId: given }, request) {
    const requestId = given || newRequestId();
    return this.#transport.call({ ...request(requestId), signal, saves: true, requestId, mayRepeat: Boolean(given) });
  }
  /** Runs one INSERT, UPDATE or DELETE. It resolves once the write is on the replica's disk. */
  execute(sql, params, options) {
    return this.transaction([{ sql, params }], options);
  }
  /** Saves all of the statements as one operation, or none of them. */
  transaction(statements, { after, stale, ...options } = {}) {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/execute", body: { statements, after, stale, request_id } }));
  }
  /** Runs a SELECT. Each row is an object, so columns of one name are refused, except with `arrays`. `R` is not checked. */
  async query(sql, params, { signal, arrays, ...options } = {}) {
    const body = { sql, params, ...options };
    const answer = await this.#transport.call({ method: "POST", path: "/v1/query", body, signal });
    return { ...answer, rows: shaped(answer.columns, answer.rows, arrays) };
  }
  /**
   * Yields a SELECT's answer at once, whenever it changes, and after each
   * reconnection. It goes on until the loop is left or the signal aborts.
   * All of a client's live queries share one connection.
   */
  async *subscribe(sql, params, { signal, arrays, after, stale, at, from } = {}) {
    yield* read(this.#stream, new LiveAnswer({ sql, params, after, stale, at, from }, arrays), signal);
  }
  /**
   * Yields what becomes of this device's writes: each as it is saved, and again if it is
   * overwritten, cancelled or revived, or becomes a conflict. To hear of what happens while the app is closed, keep
   * the last `resume` and pass it next time. A change may then come twice. After a dropped
   * group, a repair or a restore, it begins again from the start of the log.
   */
  fates(after, { signal } = {}) {
    return acrossLogs(after, (from) => read(this.#stream, new FateQueue(from), signal));
  }
  /** Resolves, with their keys, once some peers have saved an operation. Until then it would be lost with this device. */
  async acknowledged(op, options) {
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
  changes(after, { signal } = {}) {
    return acrossLogs(after, (from) => this.#changesInOneLog(from, signal));
  }
  #changesInOneLog(after, signal) {
    const seen = /* @__PURE__ */ new Map();
    let position = 0;
    const onOpen = (headers) => after = headers.get("Tidewatch-Resume") ?? after;
    const next = () => ({ method: "GET", path: "/v1/changes", query: { after }, signal, onOpen });
    return this.#transport.follow(next, async function* (lines) {
      for await (const line of lines) {
        const change = decode(line);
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
  rows(options = {}) {
    return followRows(this.#transport, options);
  }
  /** Asks the other hubs whom they have heard from, so that the table `tidewatch_contacts` covers their members too. Only a hub can ask. */
  async gatherContacts({ signal } = {}) {
    return (await this.#transport.call({ method: "POST", path: "/v1/contacts/gather", signal })).hubs;
  }
  /** Lists the writes that wait for a person's decision. Every device lists the same ones. */
  async conflicts({ table, id, limit = -1, ...options } = {}) {
    const wanted = Object.entries({ table_name: table, id }).filter((pair) => pair[1] !== void 0);
    const sql = `SELECT * FROM tidewatch_conflicts WHERE ${[...wanted.map(([column]) => `${column} = ?`), "TRUE"].join(" AND ")} LIMIT ?`;
    const { rows } = await this.query(sql, [...wanted.map(([, value]) => value), limit], options);
    const decoders = { key: decodeValues, written: decodeValues, amounts: decodeValues, recounts: decodeValues, others: decode };
    return rows.map((row) => {
      const fields = Object.entries(row).map(([column, value]) => [column, decoders[column]?.(value, this.#transport.decoding) ?? value]);
      return Object.fromEntries(fields);
    });
  }
  /** Applies or dismisses a conflict. If several devices apply one stranded write, only one of them counts. */
  settle(settlement, { after, ...options } = {}) {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/settlements", body: { ...settlement, after, request_id } }));
  }
  /**
   * Has a group's decider run a procedure. The call is saved at once, offline too. It is `pending` if no answer comes in time,
   * and the view `answers` then shows what becomes of it. The group is "*" if the database has one decider for all its rows.
   */
  call(procedure, group, args = {}, { id, waitMs, stale, signal } = {}) {
    return this.#write({ signal, requestId: id }, (id2) => ({ method: "POST", path: "/v1/calls", body: { procedure, group, args, id: id2, wait_ms: waitMs, stale } }));
  }
  /** Says which devices decide and witness a group's calls. It also replaces a lost one, and mends a group that has halted. */
  appoint(appointment, { signal } = {}) {
    return this.#transport.call({ method: "POST", path: "/v1/appointments", body: appointment, signal, saves: true });
  }
  /** Runs a group's decisions again, and names each that is not what its procedure gives. */
  verifyDecisions(group, { signal } = {}) {
    return this.#transport.call({ method: "POST", path: "/v1/decisions/verify", body: { group }, signal }, void 0, jobResult(false));
  }
  #act(action, { after, changeAnswers, ...options } = {}) {
    return this.#write(options, (request_id) => actionRequest(action, { request_id, ...forced(changeAnswers) }, after));
  }
  /** Gives roles to devices, as one operation. */
  grant(grants, options) {
    return this.#act({ grants: [grants].flat() }, options);
  }
  /** Gives a device another allowance. Let only a person ask for that: a thief spends one fast. */
  topUp(key, { after, role, scope, ...options } = {}) {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/top-ups", body: { key, role, scope, after, request_id } }));
  }
  /** Lets this device use the grants that an operation has made for it. Let only a person ask for that. */
  async accept(op, { signal } = {}) {
    await this.#transport.call({ method: "POST", path: "/v1/acceptances", body: { op }, signal, saves: true });
  }
  /** Gives a device a name, or corrects it. */
  rename(key, name, { after, ...options } = {}) {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/names", body: { key, name, after, request_id } }));
  }
  /** Finds the devices that bear a name, and says who named each. */
  async named(name, options) {
    return (await this.#get("/v1/names", options, { name })).devices;
  }
  /** Gives the names of those among some devices that have one, by their keys. */
  async names(keys, options) {
    const names = /* @__PURE__ */ new Map();
    for (let i = 0; i < keys.length; i += keysInURL) {
      const { devices } = await this.#get("/v1/names", options, { keys: keys.slice(i, i + keysInURL).join() });
      for (const { key, name } of devices) names.set(key, name);
    }
    return names;
  }
  /** Ends a device's grants, and cancels what it did beyond the cut. */
  revoke(revocation, options) {
    return this.#act({ revoke: revocation }, options);
  }
  /** Finds all the devices of the person whose device a key is or was. To shut a person out, revoke each. */
  person(key, options) {
    return this.#get(`/v1/people/${segment(key)}`, options);
  }
  /** Moves a person's devices to another scope, wholly or not at all. Unless each is linked to this replica and has sent all its work, that takes `cancel_unsent`. */
  move(move, options) {
    return this.#act({ move }, options);
  }
  /** Takes a revocation back. */
  withdraw(revocation, options) {
    return this.#act({ withdraw: revocation }, options);
  }
  /**
   * Changes the schema to this whole new text, if that is safe. A text from `schema` begins with a line that names its versions,
   * so the call fails with `constraint` if the schema has changed since. It could undo that change. If a person may have removed that line, give the first text as `basedOn`.
   */
  migrate(schema, { after, basedOn, ...options } = {}) {
    return this.#write(options, (request_id) => actionRequest({ schema, based_on: basedOn }, { request_id }, after));
  }
  /** Says what an action would do now, and writes nothing. */
  dryRun(action, { signal } = {}) {
    return this.#transport.call({ ...actionRequest(action, { dry_run: true }), signal });
  }
  /** Makes a ticket with which new devices can join. A retry may leave another, unused, to expire. */
  invite(invitation, { signal } = {}) {
    return this.#transport.call({ method: "POST", path: "/v1/invites", body: invitation, signal, saves: true });
  }
  /** Lists the tickets that this device has issued, newest first. */
  async tickets(options) {
    return (await this.#get("/v1/invites", options)).invites;
  }
  /** Stops a ticket from letting in any more devices. */
  async voidTicket(id, { signal } = {}) {
    await this.#transport.call({ method: "DELETE", path: `/v1/invites/${segment(id)}`, signal, saves: true });
  }
  /** Revokes a lost device, and makes a ticket with which another takes over its name, roles and rows. */
  replace(replacement, { after, changeAnswers, ...options } = {}) {
    return this.#write(options, (request_id) => ({ method: "POST", path: "/v1/replacements", body: { ...withSpeltTime(replacement), ...forced(changeAnswers), after, request_id } }));
  }
  /**
   * Stores a photo or personal data outside the log, for a row of a group. It resolves with the
   * handle to write into a column of the type `ERASABLE TEXT`, once the bytes are on the replica's disk.
   * For a column of the type `ERASABLE TEXT FOR medic`, give that `role`: only its holders can then read the value.
   */
  async putValue(contents, { group, role, signal } = {}) {
    if (!(typeof contents === "string" || contents instanceof Blob || ArrayBuffer.isView(contents))) {
      throw new TidewatchError("bad_request", "a value must be a Blob, a string or a Uint8Array; use JSON.stringify for an object");
    }
    const file = new Blob([contents]);
    if (file.size > maxValueBytes) throw new TidewatchError("too_large", "a value may have 32 MiB");
    return (await this.#transport.call({ method: "POST", path: "/v1/values", query: { group, role }, signal, saves: true }, file)).handle;
  }
  /**
   * Gives the bytes that a handle names, and fetches them from a peer if need be. If no peer in reach has them, it
   * fails with `timeout`, and a later call goes on from there. Any member may have chosen them: never give the blob the type of a page.
   */
  async getValue(handle, { signal, onProgress } = {}) {
    const report = (info) => onProgress?.(info);
    const timer = onProgress && setInterval(() => this.valueInfo(handle, { signal }).then(report, () => {
    }), 300);
    try {
      return await this.#transport.call({ method: "GET", path: `/v1/values/${segment(handle)}`, signal }, void 0, asBlob);
    } finally {
      clearInterval(timer);
      onProgress = void 0;
    }
  }
  /** Says how much of a value is here, and whether a peer has it. It fetches nothing. */
  valueInfo(handle, options) {
    return this.#get(`/v1/values/${segment(handle)}/info`, options);
  }
  /** Frees the room of a value that was fetched on demand. That erases nothing: to erase a value, remove its handle from the rows. */
  async evictValue(handle, { signal } = {}) {
    await this.#transport.call({ method: "POST", path: `/v1/values/${segment(handle)}/evict`, signal });
  }
  /** Deletes the copies that this device need not keep, as far as a trusted keeper confirms them: those of groups that it has left, and those beyond its cache. */
  releaseValues({ signal, ...body } = {}) {
    return this.#transport.call({ method: "POST", path: "/v1/values/release", body, signal });
  }
  /** Has a revoked device that is linked to this one hand over its values, and says whether that device may be wiped. This device is a trusted keeper. */
  askToHandOver(key, { signal, to } = {}) {
    return this.#transport.call({ method: "POST", path: "/v1/hand-overs", body: { key, to }, signal });
  }
  /** Gives every operation here as a file, the cancelled ones too. With values for a role here, that takes `confidential`, since whoever gets the file can read them. */
  exportOps({ confidential, signal } = {}) {
    return this.#transport.call({ method: "POST", path: "/v1/export", query: { confidential }, signal }, void 0, asBlob);
  }
  /** Takes in a file from `exportOps`. If it fails with `maybeSaved`, some of the file may be in. It may be repeated. */
  importOps(file, { signal } = {}) {
    return this.#transport.call({ method: "POST", path: "/v1/import", signal, saves: true }, file, jobResult(true));
  }
  async schema(options) {
    return (await this.#get("/v1/schema", options)).schema;
  }
  /** Lists the tables, with their columns and keys, and the roles. */
  catalog(options) {
    return this.#get("/v1/catalog", options);
  }
  /** Says where an operation stands here, and which peers have saved it. */
  op(op, options) {
    return this.#get(`/v1/ops/${segment(op)}`, options);
  }
  /** Says what an operation did, by whose authority, and why it is cancelled if it is. */
  explain(op, options) {
    return this.#get(`/v1/ops/${segment(op)}/explain`, options);
  }
  /** Yields the operations that match, newest first. */
  async *log(filter = {}, options) {
    for (let before; before !== 0; ) {
      const page = await this.logPage({ ...filter, before }, options);
      yield* page.ops;
      before = page.next;
    }
  }
  /** Gives one page of `log`, which may be empty though there are more. For the next, pass its `next` as `before`, unless that is 0. */
  logPage({ row, ...filter } = {}, options) {
    return this.#get("/v1/log", options, { ...filter, row: row && encode(row) });
  }
  /** Lists the writes to the row with that primary key, those that lost or were cancelled too. */
  async history(table, key, options) {
    return (await this.#get("/v1/history", options, { table, row: encode(key) })).writes;
  }
  status(options) {
    return this.#get("/v1/status", options);
  }
  /** Ends the wait of a restored replica whose peers are gone for good. It then goes on without what it wrote after the backup, and may fork its key. */
  async acceptOldDisk({ signal } = {}) {
    await this.#transport.call({ method: "POST", path: "/v1/accept-old-disk", signal });
  }
  /** Takes the replica off the network, as to save a battery, or puts it back. Reads and writes go on. */
  async setPaused(paused, { signal } = {}) {
    await this.#transport.call({ method: "POST", path: "/v1/network", body: { paused }, signal });
  }
  /** Says that the link is metered or the battery low. While either is so, the device leaves relaying to its peers. */
  async setConditions(conditions, { signal } = {}) {
    await this.#transport.call({ method: "POST", path: "/v1/network", body: conditions, signal });
  }
  /** Deletes this device's copy of a group that it no longer follows, and releases its values. Positions from before mean nothing afterwards. */
  dropGroup(group, { signal, to = [], abandon_values } = {}) {
    const keepers = new URLSearchParams(to.map((key) => ["to", key]));
    return this.#transport.call({ method: "DELETE", path: `/v1/groups/${segment(group)}?${keepers}`, query: { abandon_values }, signal, saves: true });
  }
  /**
   * Hands over what only this device has, and then deletes its folder and stops the replica.
   * It fails with `constraint`, and deletes nothing, while the device may have the last copy of a value or a write.
   */
  async wipe({ signal, ...body } = {}) {
    await this.#transport.call({ method: "POST", path: "/v1/wipe", body, signal, saves: true });
  }
  /** Dials `HOST:PORT`, `KEY@HOST:PORT` or a multiaddr, and keeps redialling it. */
  async addPeer(addr, { signal } = {}) {
    await this.#transport.call({ method: "POST", path: "/v1/peers", body: { addr }, signal });
  }
  /** Closes the link to a peer, and forgets it. It is no error if there is none. */
  async dropPeer(key, { signal } = {}) {
    try {
      await this.#transport.call({ method: "DELETE", path: `/v1/peers/${segment(key)}`, signal });
    } catch (error) {
      if (!(error instanceof TidewatchError && error.code === "not_found")) throw error;
    }
  }
};

// src/browser.ts
var storageKey = "tidewatch.connection";
async function redeem(url, code) {
  const response = await fetch(new URL("/login", url), { method: "POST", body: JSON.stringify({ code }) }).catch((cause) => Promise.reject(classify(cause)));
  const answer = await response.json().catch(() => void 0);
  if (!answer?.token) throw failure(answer, `the status ${response.status}`);
  return answer.token;
}
async function isReplica(origin) {
  if (!origin.startsWith("http")) return false;
  const response = await fetch(new URL("/readyz", origin)).catch((cause) => Promise.reject(classify(cause)));
  const answer = await response.json().catch(() => null);
  return answer?.ready === true || typeof answer?.error?.code === "string";
}
async function apiOf(link, apis) {
  const named = link.get("api");
  if (named === null) return location.origin;
  const url = new URL(named);
  if (apis?.some((api) => new URL(api).origin === url.origin)) return url.origin;
  if (await isReplica(location.origin)) return location.origin;
  throw new TidewatchError("forbidden", `this link leads to ${url.origin}, which the app does not list in signIn({ apis })`);
}
async function codeFor(secret, run) {
  const bytes = (text) => new TextEncoder().encode(text);
  const key = await crypto.subtle.importKey("raw", bytes(secret), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const mac = new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(run)));
  return Array.from(mac, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
async function staySignedIn(storage, url, token2, send) {
  const withToken = (input, init) => {
    const headers = new Headers(init?.headers);
    headers.set("Authorization", `Bearer ${token2}`);
    return send(input, { ...init, headers });
  };
  let secret, fetching;
  const fetchSecret = () => fetching ??= withToken(new URL("/v1/logins/secret", url), { method: "POST", signal: AbortSignal.timeout(2e3) }).then(async (response) => void (secret = (await response.json()).secret)).catch(() => {
  }).finally(() => fetching = void 0);
  await fetchSecret();
  return async (input, init) => {
    const response = await withToken(input, init), run = response.headers.get("Tidewatch-Run");
    if (response.ok && !secret) void fetchSecret();
    if (response.status !== 401 || !run || !secret || !globalThis.crypto?.subtle) return response;
    await response.body?.cancel();
    token2 = await redeem(url, await codeFor(secret, run));
    storage.setItem(storageKey, JSON.stringify({ url, token: token2 }));
    return withToken(input, init);
  };
}
async function signIn({ remember, apis, ...options } = {}) {
  const storage = remember ? localStorage : sessionStorage;
  const link = new URLSearchParams(location.hash.slice(1)), code = link.get("code");
  addEventListener("hashchange", () => location.hash.startsWith("#code=") && location.reload());
  if (code) {
    history.replaceState(null, "", location.pathname + location.search);
    try {
      const url2 = await apiOf(link, apis);
      storage.setItem(storageKey, JSON.stringify({ url: url2, token: await redeem(url2, code) }));
    } catch (error) {
      if (!storage.getItem(storageKey)) throw error;
    }
  }
  const saved = storage.getItem(storageKey);
  if (!saved) throw new TidewatchError("unauthorized", "this page is not signed in; run tidewatch app, and open the link that it prints");
  const { url, token: token2 } = JSON.parse(saved);
  const send = options.fetch ?? ((input, init) => fetch(input, init));
  return new Tidewatch({ ...options, url, token: token2, fetch: await staySignedIn(storage, url, token2, send) });
}
export {
  Real,
  Tidewatch,
  TidewatchError,
  decodeValues,
  encode,
  fromSQLTime,
  real,
  redeem,
  signIn,
  toSQLTime
};
