// Keeps one Worker running among all the tabs that have a replica open.

import { sleep } from "../transport.js";
import { type EngineFiles, listen, type Network, type News, type Order, type Start } from "./messages.js";

/** A hidden tab's timers are woken once a second, so a wait of a whole second would take two. */
const pingMs = 950;

/** A replica ends a statement after ten seconds, unless that is within one call of an SQL function. This is a little longer. */
const firstPatiencePings = 13;

/** The time that the news of a stuck Worker has to reach the tabs before they see it stop. */
const newsMs = 200;

/** How long a replica has to close its files. It loses nothing if it is stopped instead, and only starts more slowly. */
const closeMs = 10_000;

const restMs = (failures: number) => Math.min(2000, 50 * 2 ** failures);

/** Sleeps, from a message's task. A timer that is set from another timer's is woken only once a minute in a tab that has long been hidden. */
function pause(ms: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    // A tab that is being frozen hears no more messages, and must let go of the lock first.
    const wake = () => resolve();
    signal.addEventListener("abort", wake);
    if (signal.aborted) wake();
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = () => {
      port1.close();
      signal.removeEventListener("abort", wake);
      resolve(sleep(ms, signal));
    };
    port2.postMessage(null);
  });
}

/** A tab holds the replica's lock for the life of one Worker, and then queues again behind the other tabs. It gives orders only to that Worker. */
export class Keeper {
  readonly #closed = new AbortController();
  readonly #news: BroadcastChannel;
  #duty?: AbortController;
  /** This tab's Worker, while that runs. */
  #running?: { worker: Worker; stopped: AbortSignal };
  /** Whether this tab's latest Worker has come as far as to take calls. */
  #hasStarted = false;
  /** What the latest Worker of any tab started from. Every tab keeps these, for when the site is out of reach. */
  #files?: EngineFiles;
  /** Doubles after each stop, so that a slow device still finishes work of its own that cannot be interrupted. */
  #patiencePings = firstPatiencePings;

  constructor(readonly start: Start) {
    this.#news = listen<News>(start.replica, (news) => {
      if (news.kind === "network") Object.assign(start.network, news.change);
      if (news.kind !== "running") return;
      Object.assign(start.network, news.network);
      this.#hasStarted = true;
      this.#files = news.files ?? this.#files;
    });
    // A frozen tab's Worker is frozen too, so the tab leaves the replica to the others meanwhile.
    const { signal } = this.#closed;
    for (const event of ["freeze", "pagehide"]) addEventListener(event, () => this.#duty?.abort(), { capture: true, signal });
    for (const event of ["resume", "pageshow"]) addEventListener(event, () => void this.#volunteer(), { capture: true, signal });
    void this.#volunteer();
  }

  async #volunteer() {
    if (this.#duty?.signal.aborted === false) return;
    const { signal } = this.#duty = new AbortController();
    let files: EngineFiles | undefined;
    for (let failures = 0; !signal.aborted; failures++) {
      await navigator.locks.request(this.start.replica, { signal }, () => this.#runOnce(signal, files))
        .catch((error) => signal.aborted || this.#announce({ kind: "failed", reason: String(error) }));
      const hasSiteFailed = !files && !this.#hasStarted;
      files = hasSiteFailed ? this.#files : undefined;
      await pause(restMs(failures), signal);
    }
  }

  /** Runs a Worker until it fails, stops answering, closes or is no longer wanted. */
  async #runOnce(duty: AbortSignal, files?: EngineFiles) {
    if (duty.aborted) return;
    this.#hasStarted = false;
    const script = files ? URL.createObjectURL(files["worker.js"]!) : new URL("worker.js", this.start.wasm).href;
    const worker = new Worker(script, { type: "module" }), run = new AbortController();
    const stop = () => {
      worker.terminate();
      URL.revokeObjectURL(script);
      this.#running = undefined;
      run.abort();
    };
    duty.addEventListener("abort", stop, { signal: run.signal });
    worker.onerror = (event) => {
      event.preventDefault();
      this.#announce({ kind: "failed", reason: event.message ?? `cannot load ${script}` });
      stop();
    };
    // Pings are counted, and not seconds, so that a device that has slept does not blame the Worker.
    let unanswered = 0;
    worker.onmessage = ({ data }: MessageEvent<Order>) => {
      unanswered = 0;
      if (data === "close") stop();
    };
    worker.postMessage({ ...this.start, files } satisfies Start);
    this.#running = { worker, stopped: run.signal };
    while (!run.signal.aborted && unanswered++ < this.#patiencePings) {
      worker.postMessage("ping" satisfies Order);
      await pause(pingMs, run.signal);
    }
    if (run.signal.aborted) return;
    this.#patiencePings *= 2;
    this.#announce({ kind: "stuck" });
    await pause(newsMs, run.signal);
    stop();
  }

  /** Has every open tab start later Workers with a change that the present one has made. */
  remember(change: Network) {
    Object.assign(this.start.network, change);
    this.#announce({ kind: "network", change });
  }

  #announce(news: News) {
    if (!this.#closed.signal.aborted) this.#news.postMessage(news);
  }

  async close() {
    if (this.#running) {
      this.#running.worker.postMessage("close" satisfies Order);
      await pause(closeMs, this.#running.stopped);
    }
    this.#closed.abort();
    this.#duty?.abort();
    this.#news.close();
  }
}
