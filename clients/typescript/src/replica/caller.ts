// A tab's calls of the Worker, whichever tab runs that.

import { sessionHeader } from "../session.js";
import { TidewatchError } from "../errors.js";
import { type Answer, gone, hold, listen, type News, type Request } from "./messages.js";

interface Call {
  request: Request & { kind: "begin" };
  /** The channel of the run that the call was sent to. It is missing while the call waits for a run. */
  run?: BroadcastChannel;
  hear(part: Answer & { kind: "part" }): void;
  fail(error: unknown): void;
}

const onlyReads = ({ method, path }: Call["request"]) => method === "GET" || /^\/v1\/(query|subscribe|streams)/.test(path);

/** Says why a call ends with a stuck Worker. It must not be retried, since it may be the cause, and a write may have been saved. */
function stuck(request: Call["request"]): TidewatchError {
  return new TidewatchError(onlyReads(request) ? "timeout" : "internal", "the replica was restarted, since a statement ran for too long");
}

export class Caller {
  readonly #tab = crypto.randomUUID();
  readonly #life = new AbortController();
  readonly #isNamed = hold(this.#tab, this.#life.signal);
  readonly #channels: BroadcastChannel[];
  readonly #calls = new Map<number, Call>();
  #lastCall = 0;
  #hasAskedToPersist = false;
  #run?: BroadcastChannel;

  constructor(replica: string) {
    const news = listen<News>(replica, (heard) => this.#hearNews(heard));
    this.#channels = [news, listen<Answer>(this.#tab, (answer) => this.#hearAnswer(answer))];
    news.postMessage({ kind: "hello" } satisfies News);
  }

  #hearNews(news: News) {
    if (news.kind === "running" && news.run !== this.#run?.name) void this.#use(new BroadcastChannel(news.run));
    for (const call of this.#calls.values()) {
      if (news.kind === "stuck" && call.run) call.fail(stuck(call.request));
      if (news.kind === "failed") call.fail(new Error(news.reason));
    }
  }

  #hearAnswer(answer: Answer) {
    const call = this.#calls.get(answer.call);
    if (answer.kind === "part") call?.hear(answer);
    else call?.fail(new Error(answer.reason));
  }

  /** Sends calls to a run of the Worker until it ends. The client retries those that it leaves unanswered. */
  async #use(run: BroadcastChannel) {
    this.#run = run;
    for (const call of this.#calls.values()) this.#send(call);
    await gone(run.name);
    if (this.#run === run) this.#run = undefined;
    for (const call of this.#calls.values()) {
      if (call.run === run) call.fail(new Error("its Worker has stopped"));
    }
    run.close();
  }

  #send(call: Call) {
    if (call.run) return;
    call.run = this.#run;
    call.run?.postMessage(call.request);
  }

  /** A browser may evict the storage of a site that has not asked to keep it. No call waits for the answer, which may be a person's. */
  #askToPersist() {
    if (this.#hasAskedToPersist) return;
    this.#hasAskedToPersist = true;
    navigator.storage.persist().catch(reportError);
  }

  /** Makes a call of the HTTP API. Its body must be a string or a Blob. */
  readonly fetch: typeof fetch = async (url, { method = "GET", headers, body, signal } = {}) => {
    await this.#isNamed;
    this.#life.signal.throwIfAborted();
    signal?.throwIfAborted();
    const { pathname, search } = new URL(String(url));
    const given = new Headers(headers), accept = given.get("Accept") ?? "", session = given.get(sessionHeader) ?? "";
    const name = { tab: this.#tab, call: ++this.#lastCall };
    return new Promise((resolve, reject) => {
      const tell = (kind: "more" | "cancel") => call.run?.postMessage({ ...name, kind } satisfies Request);
      const abort = () => call.fail(signal?.reason);
      const forget = () => {
        signal?.removeEventListener("abort", abort);
        return this.#calls.delete(name.call);
      };
      let parts: ReadableStreamDefaultController<Uint8Array> | undefined;
      const call: Call = {
        request: { ...name, kind: "begin", method, path: pathname + search, accept, session, body: body as string | Blob | undefined },
        hear({ head, bytes, isLast }) {
          if (isLast) forget();
          if (head && isLast) return resolve(new Response(bytes.length > 0 ? bytes : null, head));
          if (head) resolve(new Response(new ReadableStream({ start: (c) => void (parts = c), pull: () => tell("more"), cancel: call.fail }), head));
          parts?.enqueue(bytes);
          if (isLast) parts?.close();
        },
        fail(error) {
          if (forget()) tell("cancel");
          reject(error);
          parts?.error(error);
        },
      };
      signal?.addEventListener("abort", abort);
      this.#calls.set(name.call, call);
      if (!onlyReads(call.request)) this.#askToPersist();
      this.#send(call);
    });
  };

  close() {
    this.#life.abort(new TidewatchError("aborted", "the replica has been closed in this tab"));
    for (const call of this.#calls.values()) call.fail(this.#life.signal.reason);
    for (const channel of this.#channels) channel.close();
  }
}
