// Where the engine's files come from: the site, or the copies that an earlier Worker made.

import { Exchange } from "../exchange.js";
import type { EngineFiles, Start } from "../replica/messages.js";

/** A download that is silent for so long fails. That leaves a waiting call time to be retried on the next Worker. */
const patienceMs = 15_000;

export class Source {
  readonly #start: Start;
  readonly #copies: Promise<[string, Blob] | undefined>[] = [];

  constructor(start: Start) {
    this.#start = start;
  }

  #url(name: string): string {
    const { files, wasm } = this.#start;
    return files ? URL.createObjectURL(files[name]!) : new URL(name, wasm).href;
  }

  async runScript(name: string): Promise<void> {
    await new Exchange(patienceMs).wait(() => import(this.#url(name)));
  }

  /** Fetches a file, and copies it as it comes. */
  async fetch(name: string): Promise<Response> {
    const exchange = new Exchange(patienceMs);
    const response = await exchange.wait(() => fetch(this.#url(name), { signal: exchange.signal }));
    if (!response.ok) throw new Error(`cannot load ${name}: status ${response.status}`);
    if (!this.#start.files) this.#copies.push(exchange.blob(response.clone()).then((copy) => [name, copy], () => undefined));
    return response;
  }

  /** Gives all the files of an engine that has been loaded. It gives none if any cannot be copied, as on a full disk. */
  async files(): Promise<EngineFiles | undefined> {
    if (this.#start.files) return this.#start.files;
    const scripts = await Promise.allSettled([this.fetch("worker.js"), this.fetch("wasm_exec.js")]);
    const copies = await Promise.all(this.#copies);
    if (scripts.every(({ status }) => status === "fulfilled") && copies.every((copy) => copy !== undefined)) return Object.fromEntries(copies);
  }
}
