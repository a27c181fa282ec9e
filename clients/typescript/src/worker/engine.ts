// Loads the engine, whose code and data are in two files. Go's internal/browser/engine writes them.

import type { Source } from "./source.js";

/** The engine's memory begins with the bytes of a file, from one offset up to another, which is its end. */
interface Data {
  file: string;
  from: number;
  to: number;
}

/** Makes an instance of the engine, with its data in place. */
export async function instantiate(engine: WebAssembly.Module, source: Source, imports: WebAssembly.Imports): Promise<WebAssembly.Instance> {
  const { file, from, to }: Data = JSON.parse(new TextDecoder().decode(WebAssembly.Module.customSections(engine, "data")[0]));
  const [instance, response] = await Promise.all([WebAssembly.instantiate(engine, imports), source.fetch(file)]);
  const memory = new Uint8Array((instance.exports.mem as WebAssembly.Memory).buffer), reader = response.body!.getReader();
  let offset = 0;
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    memory.set(part.value.subarray(Math.max(0, from - offset)), Math.max(0, offset - from));
    offset += part.value.length;
  }
  if (offset !== to) throw new Error(`${file} has ${offset} bytes, and should have ${to}`);
  return instance;
}
