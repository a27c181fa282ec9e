// Requests, streams and retries.

import { type ErrorCode, TidewatchError } from "./errors.js";
import { decode, encode } from "./json.js";

export interface Connection {
  /** Such as `http://127.0.0.1:7401`. A function is asked before each try. */
  url: string | (() => string | Promise<string>);
  /** The content of the replica's `api-token`. */
  token: string;
  /** For how long a call is retried while the replica is away or busy. The default is 30,000. Streams never give up. */
  retryForMs?: number;
  /** Hears of each failure that will be retried, so that an app can show that it is offline. */
  onRetry?: (error: TidewatchError) => void;
  fetch?: typeof fetch;
}

export interface Request {
  method: "GET" | "POST" | "DELETE";
  path: string;
  query?: Record<string, string | number | boolean | undefined>;
  body?: object;
  signal?: AbortSignal;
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

export interface Failure {
  error: { code: ErrorCode; message: string };
}

export const failure = ({ error }: Failure) => new TidewatchError(error.code, error.message);

export function classify(cause: unknown, signal?: AbortSignal): TidewatchError {
  if (cause instanceof TidewatchError) return cause;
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
  });
}

/** Yields whole lines. One that a broken connection cuts short is dropped. */
async function* lines(response: Response): AsyncGenerator<string> {
  const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
  try {
    let begun = "";
    for (let chunk: ReadableStreamReadResult<string>; !(chunk = await reader.read()).done;) {
      const parts = chunk.value.split("\n");
      parts[0] = begun + parts[0];
      begun = parts.pop()!;
      yield* parts;
    }
  } finally {
    await reader.cancel().catch(() => {});
  }
}

export class Transport {
  // Private, so that logging a client does not print the token.
  readonly #connection: Connection;

  constructor(connection: Connection) {
    if (typeof connection.url === "string") new URL("/", connection.url); // fail now, and not after every retry
    this.#connection = connection;
  }

  async #send({ method, path, query = {}, signal }: Request, body?: string | Blob): Promise<Response> {
    const { url: base, token, fetch: send = fetch } = this.#connection;
    const url = new URL(path, typeof base === "string" ? base : await base());
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    const response = await send(url, { method, headers, body, signal, redirect: "error" });
    if (!response.ok) throw failure(decode(await response.text()));
    return response;
  }

  /** Tries a request once, and yields the lines of its answer. */
  async *once(request: Request): AsyncGenerator<string> {
    const response = await this.#send(request, request.body && encode(request.body));
    request.onOpen?.(response.headers);
    yield* lines(response);
  }

  /** Tries a request once that sends or fetches a file. */
  async transfer(request: Request, file?: Blob): Promise<Blob> {
    try {
      const body = request.method === "GET" ? undefined : file ?? encode(request.body ?? {});
      return await (await this.#send(request, body)).blob();
    } catch (cause) {
      throw classify(cause, request.signal);
    }
  }

  /** Tells the app of a failure that will be retried. */
  retrying(error: TidewatchError) {
    this.#connection.onRetry?.(error);
  }

  /** Makes a call that is safe to repeat, until it has an answer or its time is up. */
  async call<T>(request: Request, file?: Blob): Promise<T> {
    const { retryForMs = 30_000, onRetry } = this.#connection;
    const body = file ?? (request.body && encode(request.body));
    const deadline = performance.now() + retryForMs;
    let maybeSaved = false;
    for (let failures = 0; ; failures++) {
      try {
        return decode<T>(await (await this.#send(request, body)).text());
      } catch (cause) {
        const error = classify(cause, request.signal);
        // A refusal of this try says nothing about an earlier one that got no answer.
        maybeSaved ||= request.requestId !== undefined && inDoubt.includes(error.code);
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
