// Requests, streams and retries.

import { type ErrorCode, isApiCode, TidewatchError } from "./errors.js";
import { Exchange } from "./exchange.js";
import { decode, type Decoding, encode } from "./json.js";
import { Session, sessionHeader } from "./session.js";

export interface Connection extends Decoding {
  /** Such as `http://127.0.0.1:7401`. A function is asked before each try. */
  url: string | (() => string | Promise<string>);
  /** The content of the replica's `api-token`. */
  token: string;
  /** For how long a call is retried while the replica is away or busy. The default is 30,000. Streams never give up. */
  retryForMs?: number;
  /** Hears of each failure that will be retried, so that an app can show that it is offline. */
  onRetry?: (error: TidewatchError) => void;
  /** An earlier client's `session`, to go on from. */
  session?: string;
  fetch?: typeof fetch;
}

export interface Request {
  method: "GET" | "POST" | "DELETE";
  path: string;
  query?: Record<string, string | string[] | number | boolean | undefined>;
  body?: object;
  signal?: AbortSignal;
  /** The call stores something, so a failure must say whether it may have. */
  saves?: boolean;
  /** Set for a write, which must also carry it in its body or its query. */
  requestId?: string;
  /** The caller gave the id, so an earlier call may have saved the write. */
  mayRepeat?: boolean;
  /** Hears the headers of a stream's answer. */
  onOpen?(headers: Headers): void;
}

/** A retry may cure these. */
export const passing: ErrorCode[] = ["unreachable", "catching_up", "overloaded"];

/** After any other failure of a write, that try is known to have saved nothing. */
const inDoubt: ErrorCode[] = ["unreachable", "aborted", "internal", "disk_full"];

/** A replica gives these only after it has looked the request id up, and found no write. */
const verdicts: ErrorCode[] = ["syntax", "forbidden", "constraint", "allowance_spent", "cross_partition"];

/** A replica sends a heartbeat every ten seconds on a stream. */
const streamPatienceMs = 30_000;

/** A call has no heartbeat, and a large migration or revocation can take minutes. Node's own `fetch` waits as long. */
const callPatienceMs = 300_000;

/** No runtime tells how an upload is going, so a file gets the time that it would take at this rate. */
const slowestBytesPerMs = 10;

/** The codes that come with a 503. */
const unavailable: ErrorCode[] = ["catching_up", "overloaded", "timeout"];

/** Reads the body of a failure. Only the API's own codes are the replica's word: a gateway that has lost the answer may send JSON too. */
export function failure(body: unknown, source = "a stream"): TidewatchError {
  const error = (body as { error?: { code?: unknown; message: string } } | undefined)?.error;
  if (isApiCode(error?.code)) return new TidewatchError(error.code, error.message);
  return new TidewatchError("unreachable", `no answer from the replica: ${source} came with none of the API's errors`);
}

function parsedIfJSON(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/** Reads a failed answer. A gateway may use one of the API's codes, but under a status of its own. */
function refusal(body: unknown, status: number): TidewatchError {
  const source = `the status ${status}`, error = failure(body, source);
  const isOwn = inDoubt.includes(error.code) || status === 503 || (status >= 400 && status < 500 && !unavailable.includes(error.code));
  return isOwn ? error : failure(undefined, source);
}

/** Reads a successful answer to its end. An answer that ends with a later session token than its header has must tell `hearSession`. */
export type Reader<T> = (exchange: Exchange, response: Response, decoding: Decoding, hearSession: (token?: string) => void) => Promise<T>;

async function asJSON<T>(exchange: Exchange, response: Response, decoding: Decoding): Promise<T> {
  const answer = decode<T & { error?: unknown }>(await exchange.text(response), decoding);
  if (answer?.error) throw refusal(answer, response.status);
  return answer;
}

export const asBlob: Reader<Blob> = (exchange, response) => exchange.blob(response);

export function classify(cause: unknown, signal?: AbortSignal): TidewatchError {
  // One error may end many calls, and each of them says for itself whether it may be saved.
  if (cause instanceof TidewatchError) return Object.assign(new TidewatchError(cause.code, cause.message, { cause: cause.cause }), { maybeSaved: cause.maybeSaved });
  if (signal?.aborted) return new TidewatchError("aborted", "the call was aborted", { cause });
  return new TidewatchError("unreachable", `no answer from the replica: ${cause}`, { cause });
}

/** Waits longer after each failure, up to a limit, or until the signal aborts. */
export function backOff(failures: number, signal?: AbortSignal, longestMs = 2000): Promise<void> {
  return sleep(Math.min(longestMs, 50 * 2 ** failures) * (0.5 + Math.random() / 2), signal);
}

/** Waits for a time, or until the signal aborts. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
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

export class Transport {
  // Private, so that logging a client does not print the token.
  readonly #connection: Connection;
  readonly session: Session;
  readonly decoding: Decoding;

  constructor(connection: Connection) {
    if (typeof connection.url === "string") new URL("/", connection.url); // fail now, and not after every retry
    this.#connection = connection;
    this.session = new Session(connection.session);
    this.decoding = { reals: connection.reals };
  }

  async #send(exchange: Exchange, { method, path, query = {} }: Request, body?: string | Blob, accept = "*/*"): Promise<Response> {
    const { url: base, token, fetch: send = fetch } = this.#connection;
    const url = new URL(path, typeof base === "string" ? base : await exchange.wait(async () => base()));
    for (const [name, value] of Object.entries(query)) {
      for (const each of [value ?? []].flat()) url.searchParams.append(name, String(each));
    }
    const session = this.session.token;
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json", Accept: accept, ...(session && { [sessionHeader]: session }) };
    const response = await exchange.wait(() => send(url, { method, headers, body, signal: exchange.signal, redirect: "manual", cache: "no-store" }));
    this.session.hear(session, response.headers.get(sessionHeader));
    if (!response.ok) throw refusal(parsedIfJSON(await exchange.text(response)), response.status);
    return response;
  }

  /** Tries a request once, and yields the lines of its answer. */
  async *once(request: Request): AsyncGenerator<string> {
    const exchange = new Exchange(streamPatienceMs, request.signal);
    try {
      const response = await this.#send(exchange, request, request.body && encode(request.body), "*/*; heartbeat=true");
      request.onOpen?.(response.headers);
      yield* exchange.lines(response);
    } finally {
      exchange.end();
    }
  }

  async #try<T>(request: Request, body: string | Blob | undefined, read: Reader<T>): Promise<T> {
    const uploadMs = body instanceof Blob ? body.size / slowestBytesPerMs : 0;
    const exchange = new Exchange(callPatienceMs + uploadMs, request.signal);
    try {
      const response = await this.#send(exchange, request, body);
      return await read(exchange, response, this.decoding, (token) => this.session.hear(response.headers.get(sessionHeader) ?? "", token));
    } finally {
      exchange.end();
    }
  }

  /** Tells the app of a failure that will be retried. */
  retrying(error: TidewatchError) {
    this.#connection.onRetry?.(error);
  }

  /** Makes a call that is safe to repeat, until it has an answer or its time is up. */
  async call<T>(request: Request, file?: Blob, read: Reader<T> = asJSON): Promise<T> {
    const { retryForMs = 30_000, onRetry } = this.#connection;
    const body = file ?? (request.body && encode(request.body));
    const deadline = performance.now() + retryForMs;
    let maybeSaved = false;
    for (let failures = 0; ; failures++) {
      try {
        return await this.#try(request, body, read);
      } catch (cause) {
        const error = classify(cause, request.signal);
        // A refusal of this try says nothing about an earlier one that got no answer.
        maybeSaved ||= error.maybeSaved || (request.saves === true && inDoubt.includes(error.code));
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
  async *follow<T>(next: () => Request, read: (lines: AsyncIterable<string>) => AsyncIterable<T>): AsyncGenerator<T, void> {
    for (let failures = 0; ; failures++) {
      const request = next();
      let error = new TidewatchError("unreachable", "the replica ended the stream");
      try {
        for await (const item of read(this.once(request))) {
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
}
