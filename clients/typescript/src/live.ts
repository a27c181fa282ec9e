// A live query's answer, kept up to date across connections.

import { TidewatchError } from "./errors.js";
import { decode, encode, type Value } from "./json.js";
import { failure } from "./transport.js";
import type { Answer, Update } from "./types.js";

type Values = Value[];

/** Turns rows into objects, unless the caller asked for arrays. An object has no room for two columns of one name. */
export function shaped<R>(columns: string[], rows: Values[], arrays?: boolean): R[] {
  if (arrays) return rows as R[];
  const repeated = columns.find((name, i) => columns.indexOf(name) !== i);
  if (repeated !== undefined) {
    throw new TidewatchError("bad_request", `two columns are named "${repeated}"; rename one with AS, or pass { arrays: true }`);
  }
  return rows.map((row) => Object.fromEntries(columns.map((name, i) => [name, row[i]])) as R);
}

/** Takes from rows one copy for each row in taken. */
function without(rows: Values[], taken: Values[]): Values[] {
  if (taken.length === 0) return rows;
  const copies = new Map<string, number>();
  for (const key of taken.map(encode)) copies.set(key, (copies.get(key) ?? 0) + 1);
  return rows.filter((row) => {
    const key = encode(row), left = copies.get(key);
    if (left) copies.set(key, left - 1);
    return !left;
  });
}

export class LiveAnswer<R> {
  #columns: string[] = [];
  #values: Values[] = [];

  constructor(readonly arrays?: boolean) {}

  /** Reads one connection's events. */
  async *read(lines: AsyncIterable<string>): AsyncGenerator<Update<R>> {
    let event = "";
    for await (const line of lines) {
      if (line.startsWith("event: ")) event = line.slice("event: ".length);
      if (!line.startsWith("data: ")) continue;
      const data = line.slice("data: ".length);
      if (event === "error") throw failure(data);
      if (event === "rows") yield this.#replace(decode(data));
      if (event === "change") yield this.#change(decode(data));
    }
  }

  #replace({ columns, rows, position }: Answer<Values>): Update<R> {
    const sameShape = encode(columns) === encode(this.#columns);
    const added = shaped<R>(columns, sameShape ? without(rows, this.#values) : rows, this.arrays);
    const removed = shaped<R>(this.#columns, sameShape ? without(this.#values, rows) : this.#values, this.arrays);
    [this.#columns, this.#values] = [columns, rows];
    return { columns, rows: shaped(columns, [...rows], this.arrays), added, removed, position };
  }

  #change({ added, removed, order, position }: { added: Values[]; removed: Values[]; order: [number, number][]; position: number }): Update<R> {
    const columns = this.#columns, all = this.#values.concat(added);
    this.#values = order.flatMap(([start, length]) => all.slice(start, start + length));
    const shape = (rows: Values[]) => shaped<R>(columns, [...rows], this.arrays);
    return { columns, rows: shape(this.#values), added: shape(added), removed: shape(removed), position };
  }
}
