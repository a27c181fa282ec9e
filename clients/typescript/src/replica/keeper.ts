// Keeps one Worker running among all the tabs that have a replica open.

import { backOff, sleep } from "../transport.js";
import { listen, type Network, type News, type Start } from "./messages.js";

const pingMs = 1000;

/** A replica ends a statement after ten seconds, unless that is within one call of an SQL function. This is a little longer. */
const firstPatiencePings = 12;

/** The time that the news of a stuck Worker has to reach the tabs before they see it stop. */
const newsMs = 200;

export class Keeper {
  /** Whether this tab runs the Worker now. */
  isRunning = false;
  readonly #closed = new AbortController();
  readonly #news: BroadcastChannel;
  #duty?: AbortController;
  /** Doubles after each stop, so that a slow device still finishes work of its own that cannot be interrupted. */
  #patiencePings = firstPatiencePings;

  constructor(readonly script: URL, readonly start: Start) {
    this.#news = listen<News>(start.replica, (news) => {
      if (news.kind === "network") Object.assign(start.network, news.change);
      if (news.kind === "running") Object.assign(start.network, news.network);
    });
    // A frozen tab's Worker is frozen too, so the tab leaves the replica to the others meanwhile.
    const { signal } = this.#closed;
    for (const event of ["freeze", "pagehide"]) addEventListener(event, () => this.#duty?.abort(), { capture: true, signal });
    for (const event of ["resume", "pageshow"]) addEventListener(event, () => this.#volunteer(), { capture: true, signal });
    this.#volunteer();
  }

  #volunteer() {
    if (this.#duty?.signal.aborted === false) return;
    const { signal } = this.#duty = new AbortController();
    navigator.locks.request(this.start.replica, { signal }, async () => {
      for (let failures = 0; !signal.aborted; failures++) {
        await this.#runOnce(signal);
        if (!signal.aborted) await backOff(failures, signal);
      }
    }).catch((error) => signal.aborted || this.#announce({ kind: "failed", reason: String(error) }));
  }

  /** Runs a Worker until it fails, stops answering or is no longer wanted. */
  async #runOnce(duty: AbortSignal) {
    const worker = new Worker(this.script, { type: "module" }), run = new AbortController();
    const stop = () => {
      worker.terminate();
      this.isRunning = false;
      run.abort();
    };
    duty.addEventListener("abort", stop, { signal: run.signal });
    worker.onerror = (event) => {
      event.preventDefault();
      this.#announce({ kind: "failed", reason: event.message ?? `cannot load ${this.script}` });
      stop();
    };
    // Pings are counted, and not seconds, so that a device that has slept does not blame the Worker.
    let unanswered = 0;
    worker.onmessage = () => unanswered = 0;
    worker.postMessage(this.start);
    this.isRunning = true;
    while (!run.signal.aborted && unanswered++ < this.#patiencePings) {
      worker.postMessage("ping");
      await sleep(pingMs, run.signal);
    }
    if (run.signal.aborted) return;
    this.#patiencePings *= 2;
    this.#announce({ kind: "stuck" });
    await sleep(newsMs, run.signal);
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

  close() {
    this.#closed.abort();
    this.#duty?.abort();
    this.#news.close();
  }
}
