// Any number of subscriptions on one connection, since a browser opens only six to a host.

import { TidewatchError } from "./errors.js";
import { decode } from "./json.js";
import { backOff, classify, failure, passing, type Transport } from "./transport.js";

export interface Subscriber {
  /** What to follow. It is asked for again after each break. */
  request(): object;
  hear(event: string, data: unknown): void;
  /** Hears that events have stopped for now. The subscription is opened again as soon as it can be. */
  interrupt?(error: TidewatchError): void;
  /** Ends the subscription with an error that no retry can cure. */
  fail(error: TidewatchError): void;
}

type Line = { stream: string } | { id: number; event: string; data: unknown; session?: string };

/** One connection, and the subscriptions that have been opened on it. */
class Link {
  readonly abort = new AbortController();
  /** The replica's name for the stream, once it has said. */
  stream?: string;
  readonly opened = new Map<number, Subscriber>();
  /** The session token that each of those was opened with. */
  readonly tokens = new WeakMap<Subscriber, string>();
  /** Edits go one after another, so that a close never overtakes its open. */
  edits: Promise<void> = Promise.resolve();
}

export class SharedStream {
  readonly #transport: Transport;
  /** Each subscriber, with its failures in a row and whether it is resting after one. */
  readonly #wanted = new Map<Subscriber, { failures: number; resting: boolean }>();
  #link?: Link;
  #lastId = 0;

  constructor(transport: Transport) {
    this.#transport = transport;
  }

  add(subscriber: Subscriber) {
    this.#wanted.set(subscriber, { failures: 0, resting: false });
    if (this.#link) this.#edit(this.#link);
    else void this.#connect();
  }

  remove(subscriber: Subscriber) {
    if (!this.#wanted.delete(subscriber) || !this.#link) return;
    if (this.#wanted.size > 0) return this.#edit(this.#link);
    this.#link.abort.abort();
    this.#link = undefined;
  }

  #fail(subscribers: Iterable<Subscriber>, error: TidewatchError) {
    for (const subscriber of [...subscribers]) {
      this.remove(subscriber);
      subscriber.fail(error);
    }
  }

  /** Keeps a connection open until the last subscriber is removed. */
  async #connect(failures = 0): Promise<void> {
    const link = this.#link = new Link();
    let error = new TidewatchError("unreachable", "the replica ended the stream");
    try {
      for await (const text of this.#transport.once({ method: "POST", path: "/v1/streams", signal: link.abort.signal })) {
        const line = decode<Line>(text, this.#transport.decoding);
        if ("event" in line) failures = 0;
        this.#dispatch(link, line);
      }
    } catch (cause) {
      error = classify(cause);
    }
    link.stream = undefined;
    if (this.#link !== link) return;
    if (!passing.includes(error.code)) return this.#fail(this.#wanted.keys(), error);
    for (const subscriber of this.#wanted.keys()) subscriber.interrupt?.(error);
    // The old link may have been aborted, which must not cut the rest short.
    const resting = this.#link = new Link();
    link.abort.abort();
    this.#transport.retrying(error);
    await backOff(failures, resting.abort.signal);
    if (this.#link === resting) void this.#connect(failures + 1);
  }

  #dispatch(link: Link, line: Line) {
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

  #edit(link: Link) {
    link.edits = link.edits.then(() => this.#reconcile(link));
  }

  /** Tells the replica, in one call, how what is wanted differs from what is open. */
  async #reconcile(link: Link) {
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
  async #send(link: Link, open: { id: number }[], close: number[]) {
    const parts = open.length + Math.min(close.length, 1);
    if (parts === 0 || link.abort.signal.aborted) return;
    try {
      const path = `/v1/streams/${link.stream}`;
      for await (const _ of this.#transport.once({ method: "POST", path, body: { open, close }, signal: link.abort.signal }));
    } catch (cause) {
      const error = classify(cause);
      if (error.code !== "bad_request" && error.code !== "too_large") return link.abort.abort(); // it is unknown what is open, so start afresh
      if (parts === 1) return this.#fail(open.flatMap(({ id }) => link.opened.get(id) ?? []), error);
      await this.#send(link, [], close);
      for (const one of open) await this.#send(link, [one], []);
    }
  }
}

/** What a subscription has heard, and its reader has yet to take. */
export interface Inbox<T> extends Omit<Subscriber, "fail"> {
  take(): T | undefined;
}

/** Subscribes for as long as the generator is read, and yields what arrives in the inbox. */
export async function* read<T>(stream: SharedStream, inbox: Inbox<T>, signal?: AbortSignal): AsyncGenerator<T, void> {
  let wake = () => {};
  let failed: TidewatchError | undefined;
  const subscriber: Subscriber = {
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
    },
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
      if (item !== undefined) yield item;
      else if (failed) throw failed;
      else await new Promise<void>((resolve) => wake = resolve);
    }
  } finally {
    signal?.removeEventListener("abort", stop);
    stop();
  }
}
