// Where the engine's files come from: the site, or the copies that an earlier Worker made.

import type { EngineFiles, Start } from "../replica/messages.js";

export class Source {
  readonly #start: Start;
  readonly #copies: Promise<[string, Blob] | undefined>[] = [];

  constructor(start: Start) {
    this.#start = start;
  }

  url(name: string): string {
    const { files, wasm } = this.#start;
    return files ? URL.createObjectURL(files[name]!) : new URL(name, wasm).href;
  }

  /** Fetches a file, and copies it as it comes. */
  async fetch(name: string): Promise<Response> {
    const response = await fetch(this.url(name));
    if (!response.ok) throw new Error(`cannot load ${name}: status ${response.status}`);
    if (!this.#start.files) this.#copies.push(response.clone().blob().then((copy) => [name, copy], () => undefined));
    return response;
  }

  /** Gives all the files of an engine that has started. It gives none if any cannot be copied, as on a full disk. */
  async files(): Promise<EngineFiles | undefined> {
    if (this.#start.files) return this.#start.files;
    const scripts = await Promise.allSettled([this.fetch("worker.js"), this.fetch("wasm_exec.js")]);
    const copies = await Promise.all(this.#copies);
    if (scripts.every(({ status }) => status === "fulfilled") && copies.every((copy) => copy !== undefined)) return Object.fromEntries(copies);
  }
}
