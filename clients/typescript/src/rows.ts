// The stream of rows, across connections.

import { decode, type Value } from "./json.js";
import { shaped } from "./live.js";
import type { components } from "./schemas.js";
import { failure, type Request, type Transport } from "./transport.js";
import type { CallOptions, Row } from "./types.js";

type Schemas = components["schemas"];
type Table = Schemas["Table"];

/** A point at which a copy equals the replica's tables. Its `resume` is what a later stream takes as `after`. */
export type RowMark = Schemas["RowMark"];

/** One step of a stream of rows. Between two marks, a row is in one event at most. */
export type RowEvent =
  /** Drop every table of the copy. */
  | { kind: "reset" }
  /** Roll the copy back to its last mark. */
  | { kind: "resumed" }
  /** Make an empty table, or drop one. A table whose name or columns have changed is dropped and created again. */
  | { kind: "create" | "drop"; table: Table }
  | { kind: "insert" | "update"; table: Table; rows: Row[] }
  | { kind: "delete"; table: Table; keys: Row[] }
  /** Commit the copy, together with the mark. */
  | { kind: "mark"; mark: RowMark };

export interface RowOptions extends CallOptions {
  /** The tables to follow. By default, all of the app's tables, and those that are created later. */
  tables?: string[];
  /** The `resume` of a mark from a stream of the same tables. By default the stream begins with all rows. */
  after?: string;
}

interface Line {
  kind: RowEvent["kind"];
  table?: Table;
  rows?: Value[][];
  keys?: Value[][];
  mark?: RowMark;
  error?: unknown;
}

function eventOf({ table, rows, keys, ...rest }: Line): RowEvent {
  if (!table) return rest as RowEvent;
  const columns = table.columns.map((column) => column.name);
  return { ...rest, table, ...(rows && { rows: shaped(columns, rows) }), ...(keys && { keys: shaped(table.key, keys) }) } as RowEvent;
}

export function followRows(transport: Transport, { tables, after, signal }: RowOptions): AsyncGenerator<RowEvent, void> {
  const next = (): Request => ({ method: "GET", path: "/v1/rows", query: { table: tables, after }, signal });
  return transport.follow(next, async function* (lines) {
    for await (const text of lines) {
      const line = decode<Line>(text, transport.decoding);
      if (line.error) throw failure(line);
      after = line.mark?.resume ?? after;
      yield eventOf(line);
    }
  });
}
