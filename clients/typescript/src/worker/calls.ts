// Hands the tabs' calls to the engine, and its answers back.

import { type Answer, type EngineFiles, gone, type Head, hold, listen, type Network, type News, type Request } from "../replica/messages.js";

/** One call of the API, as the engine sees it. */
export class Call {
  readonly method: string;
  readonly path: string;
  readonly accept: string;
  readonly session: string;
  /** The length of the body. */
  readonly size: number;
  /** Resolves when the call has been answered or cancelled. */
  readonly ended: Promise<void>;
  /** Lets the next part of the answer be sent. */
  more = () => {};
  cancel = () => {};

  readonly #number: number;
  readonly #body: Uint8Array | Blob;
  #tab?: BroadcastChannel; // missing once the call has ended
  #bytesRead = 0;
  #head?: Head;

  constructor({ call, method, path, accept = "", session = "", body = "" }: Request & { kind: "begin" }, tab: BroadcastChannel) {
    this.method = method;
    this.path = path;
    this.accept = accept;
    this.session = session;
    this.#number = call;
    this.#tab = tab;
    this.#body = typeof body === "string" ? new TextEncoder().encode(body) : body;
    this.size = this.#body instanceof Blob ? this.#body.size : this.#body.length;
    this.ended = new Promise((resolve) => this.cancel = () => {
      this.#tab = undefined;
      resolve();
      this.more();
    });
  }

  /** Gives the next part of the body, so that a large file is never in memory whole. */
  async read(): Promise<Uint8Array | undefined> {
    const partBytes = 256 << 10;
    if (this.#bytesRead >= this.size) return;
    const part = this.#body.slice(this.#bytesRead, this.#bytesRead += partBytes);
    return part instanceof Blob ? new Uint8Array(await part.arrayBuffer()) : part;
  }

  begin(status: number, headers: Head["headers"]) {
    this.#head = { status, headers };
  }

  /** Sends a part of the answer, and resolves when the tab wants the next. */
  async send(bytes: Uint8Array<ArrayBuffer>, isLast: boolean): Promise<void> {
    if (!this.#tab) throw new Error("the caller has gone");
    this.#tab.postMessage({ kind: "part", call: this.#number, head: this.#head, bytes, isLast } satisfies Answer);
    this.#head = undefined;
    if (isLast) this.cancel();
    else await new Promise<void>((resolve) => this.more = resolve);
  }

  fail(reason: string) {
    this.#tab?.postMessage({ kind: "failure", call: this.#number, reason } satisfies Answer);
    this.cancel();
  }
}

interface Tab {
  channel: BroadcastChannel;
  calls: Map<number, Call>;
}

/** Tells the tabs that this Worker is running, with what network and from what files, and from then on serves their calls. */
export async function takeCalls(replica: string, network: Network, files: EngineFiles | undefined, serve: (call: Call) => void) {
  const run = crypto.randomUUID(), tabs = new Map<string, Tab>();

  function meet(name: string): Tab {
    const tab: Tab = { channel: new BroadcastChannel(name), calls: new Map() };
    tabs.set(name, tab);
    void gone(name).then(() => {
      for (const call of tab.calls.values()) call.cancel();
      tab.channel.close();
      tabs.delete(name);
    });
    return tab;
  }

  await hold(run);
  listen<Request>(run, (request) => {
    const { channel, calls } = tabs.get(request.tab) ?? meet(request.tab);
    if (request.kind !== "begin") return calls.get(request.call)?.[request.kind]();
    const call = new Call(request, channel);
    calls.set(request.call, call);
    void call.ended.then(() => calls.delete(request.call));
    serve(call);
  });
  const announce = () => news.postMessage({ kind: "running", run, network, files } satisfies News);
  const news: BroadcastChannel = listen<News>(replica, (heard) => {
    if (heard.kind === "network") Object.assign(network, heard.change);
    // A change is announced too, since the tab that made it may since have heard an older announcement.
    if (heard.kind === "hello" || heard.kind === "network") announce();
  });
  announce();
}
