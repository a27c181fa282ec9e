// A live query's answer, kept up to date across connections.

import { decode, encode, type Value } from "./json.js";
import { failure } from "./transport.js";
import type { Answer, Update } from "./types.js";

type Values = Value[];

export function named<R>(columns: string[], rows: Values[]): R[] {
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
    const added = named<R>(columns, sameShape ? without(rows, this.#values) : rows);
    const removed = named<R>(this.#columns, sameShape ? without(this.#values, rows) : this.#values);
    [this.#columns, this.#values] = [columns, rows];
    return { columns, rows: named(columns, rows), added, removed, position };
  }

  #change({ added, removed, position }: { added: Values[]; removed: Values[]; position: number }): Update<R> {
    const columns = this.#columns;
    this.#values = without(this.#values, removed).concat(added);
    return { columns, rows: named(columns, this.#values), added: named(columns, added), removed: named(columns, removed), position };
  }
}
