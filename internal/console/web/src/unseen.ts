// Keeping an edit from replacing a value that its writer has not seen.

import { type Cell, cells, quote } from "./client.js";
import { encode } from "./tidewatch.js";

export type Condition = { sql: string; params: Cell[] };

const spell = (value: Cell) => typeof value === "string" ? `“${value}”` : value === null ? "NULL" : value instanceof Uint8Array ? "another blob" : String(value);

/** The values of one row, as a person has last been shown them. */
export class SeenRow {
  constructor(private table: string, private key: Condition, private seen: Map<string, Cell>) {}

  /** Finds the row only while some of its columns are as they were seen. */
  unchanged(columns: string[]): Condition {
    return {
      sql: [this.key.sql, ...columns.map((column) => `${quote(column)} IS ? COLLATE BINARY`)].join(" AND "),
      params: [...this.key.params, ...columns.map((column) => this.seen.get(column) ?? null)],
    };
  }

  /** Says why that condition has found no row. */
  async explainMiss(columns: string[]): Promise<string> {
    return await this.describeChange(columns, "Yours is not saved yet. Save again to replace theirs.") ?? "No row was written.";
  }

  /** Says how the row has changed in some columns, if it has. The values that the answer names then count as seen. */
  async describeChange(columns: string[], advice: string): Promise<string | undefined> {
    const { rows: [row] } = await cells(`SELECT ${[...columns.map(quote), 1]} FROM ${quote(this.table)} WHERE ${this.key.sql}`, this.key.params);
    if (!row) return "That row is gone: another device has deleted it, or changed its key.";
    const news = [];
    for (const [i, column] of columns.entries()) {
      const now = row[i] ?? null;
      if (encode(now) !== encode(this.seen.get(column))) news.push(`${column} is now ${spell(now)}`);
      this.seen.set(column, now);
    }
    if (news.length === 0) return undefined;
    return `Someone has just changed this row: ${news.join(", and ")}. ${advice}`;
  }
}
