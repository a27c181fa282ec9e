// A live query's answer, and the fates of this device's writes, kept up to date across connections.

import { TidewatchError } from "./errors.js";
import { encode, type Value } from "./json.js";
import type { Inbox } from "./shared.js";
import type { Bookmark, Coverage, Fates, Update } from "./types.js";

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

type Table = Omit<Update<Values>, "added" | "removed">;

interface Difference extends Coverage {
  added: Values[];
  removed: Values[];
  order: [start: number, length: number][];
  position: number;
}

/** Keeps only the latest answer, so a slow reader skips some and holds up no other. */
export class LiveAnswer<R> implements Inbox<Update<R>> {
  #latest: Table = { columns: [], rows: [], position: 0, synced: false };
  #taken = this.#latest;

  constructor(readonly query: object, readonly arrays?: boolean) {
    encode(query); // a bad parameter fails here, and not in a call that other subscriptions share
  }

  request() {
    return { query: this.query };
  }

  hear(event: string, data: unknown) {
    if (event === "rows") this.#latest = data as Table;
    if (event !== "change") return;
    const { added, removed: _, order, ...standing } = data as Difference;
    const { columns, rows } = this.#latest;
    const all = rows.concat(added);
    this.#latest = { columns, rows: order.flatMap(([start, length]) => all.slice(start, start + length)), ...standing };
  }

  /** Marks the latest answer as not current, until the next comes. */
  interrupt(error: TidewatchError) {
    const hasAnswered = this.#latest.columns.length > 0;
    if (hasAnswered && !this.#latest.error) this.#latest = { ...this.#latest, synced: false, error };
  }

  take(): Update<R> | undefined {
    const before = this.#taken;
    const { columns, rows, ...standing } = this.#latest;
    if (before === this.#latest) return;
    this.#taken = this.#latest;
    const sameShape = encode(columns) === encode(before.columns);
    return {
      columns,
      rows: shaped(columns, [...rows], this.arrays),
      added: shaped(columns, sameShape ? without(rows, before.rows) : rows, this.arrays),
      removed: shaped(before.columns, sameShape ? without(before.rows, rows) : before.rows, this.arrays),
      ...standing,
    };
  }
}

export class FateQueue implements Inbox<Fates> {
  #unread?: Fates;

  constructor(private from?: number | Bookmark) {}

  request() {
    return { fates: typeof this.from === "string" ? { resume: this.from } : { after: this.from } };
  }

  hear(_: string, data: unknown) {
    const heard = data as Fates;
    this.from = heard.resume;
    this.#unread = { ...heard, changes: (this.#unread?.changes ?? []).concat(heard.changes) };
  }

  take(): Fates | undefined {
    const unread = this.#unread;
    this.#unread = undefined;
    return unread;
  }
}
