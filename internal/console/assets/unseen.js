// Generated from internal/console/web by npm run build.
"use strict";
import { query, quote, stringify } from "./api.js";
const spell = (value) => typeof value === "string" ? `\u201C${value}\u201D` : value === null ? "NULL" : stringify(value);
export class SeenRow {
  constructor(table, key, seen) {
    this.table = table;
    this.key = key;
    this.seen = seen;
  }
  table;
  key;
  seen;
  /** Finds the row only while some of its columns are as they were seen. */
  unchanged(columns) {
    return {
      sql: [this.key.sql, ...columns.map((column) => `${quote(column)} IS ? COLLATE BINARY`)].join(" AND "),
      params: [...this.key.params, ...columns.map((column) => this.seen.get(column))]
    };
  }
  /** Says why that condition has found no row. */
  async explainMiss(columns) {
    return await this.describeChange(columns, "Yours is not saved yet. Save again to replace theirs.") ?? "No row was written.";
  }
  /** Says how the row has changed in some columns, if it has. The values that the answer names then count as seen. */
  async describeChange(columns, advice) {
    const { rows: [row] } = await query(`SELECT ${[...columns.map(quote), 1]} FROM ${quote(this.table)} WHERE ${this.key.sql}`, this.key.params);
    if (!row) return "That row is gone: another device has deleted it, or changed its key.";
    const news = [];
    for (const [i, column] of columns.entries()) {
      if (stringify(row[i]) !== stringify(this.seen.get(column))) news.push(`${column} is now ${spell(row[i])}`);
      this.seen.set(column, row[i]);
    }
    if (news.length === 0) return void 0;
    return `Someone has just changed this row: ${news.join(", and ")}. ${advice}`;
  }
}
