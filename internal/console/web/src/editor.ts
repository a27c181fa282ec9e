// Adding, changing and deleting one row.

import { askToDelete } from "./asking.js";
import { type Cell, db, quote } from "./client.js";
import { dialog, field, form, h, warn } from "./dom.js";
import { type Catalog, encode, real, type Statement, TidewatchError } from "./tidewatch.js";
import { type Condition, SeenRow } from "./unseen.js";
import { writer } from "./writer.js";

export type Table = Catalog["tables"][number];
type Column = Table["columns"][number];

/** The primary key among a row's values. */
export const keyOf = (table: Table, values: Cell[]) => table.key.map((name) => values[table.columns.findIndex((c) => c.name === name)] ?? null);

/** The SQL for a column's new value, and its parameter. */
type Change = [sql: string, value: Cell];

interface Control {
  element: HTMLElement;
  /** It is undefined if the control was left alone. */
  edit(): Change | undefined;
  adds?(): boolean;
}

type Edit = { name: string; sql: string; value: Cell };

const number = /^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?$/i;

/** The replica reads a fraction or an exponent as a float, which could round a large whole number to another. */
function refuseRounding(column: Column, text: string) {
  if (/[.e]/i.test(text) && Math.abs(Number(text)) > Number.MAX_SAFE_INTEGER) {
    throw new Error(`${column.name} cannot hold ${text.trim()} exactly. Write a large number in plain digits.`);
  }
}

/**
 * typed is the value that was typed in place of old. The replica converts text to the column's type, but
 * a column of any type may convert nothing. There, what spells a number is one, unless it replaces text.
 */
function typed(column: Column, old: Cell | undefined, text: string): Cell {
  if (column.type === "INTEGER" || column.type === "COUNTER") refuseRounding(column, text);
  const isNumber = column.type === "ANY" && typeof old !== "string" && number.test(text.trim());
  if (!isNumber) return text;
  const whole = /[.e]/i.test(text) ? undefined : BigInt(text);
  return whole !== undefined && BigInt.asIntN(64, whole) === whole ? whole : real(Number(text));
}

/**
 * keepBreaks follows the edits of a text area, which has turned all of the old text's line breaks into line feeds.
 * It returns a function that gives the edited text, in which each break that was left alone is as it was.
 */
function keepBreaks(input: HTMLInputElement | HTMLTextAreaElement, old?: Cell): () => string {
  const breaks: string[] = typeof old === "string" && old.match(/\r\n?|\n/g) || [], [usual] = breaks;
  if (!usual) return () => input.value;
  const breaksIn = (text: string) => text.split("\n").length - 1;
  let before = input.value;

  // One edit replaces one stretch of the text, and leaves the caret at the end of what it has put there.
  function follow() {
    const now = input.value, shorter = Math.min(before.length, now.length);
    let head = 0, tail = 0;
    while (tail < Math.min(shorter, now.length - (input.selectionEnd ?? 0)) && before.at(-1 - tail) === now.at(-1 - tail)) tail++;
    while (head + tail < shorter && before[head] === now[head]) head++;
    while (head + tail < shorter && before.at(-1 - tail) === now.at(-1 - tail)) tail++;
    const first = breaksIn(now.slice(0, head));
    const nearest = breaks[first] ?? breaks.at(-1) ?? usual;
    const added = Array(breaksIn(now.slice(head, now.length - tail))).fill(nearest);
    breaks.splice(first, breaksIn(before.slice(head, before.length - tail)), ...added);
    before = now;
  }

  input.addEventListener("input", follow);
  return () => {
    follow();
    let line = 0;
    return input.value.replace(/\n/g, () => breaks[line++]!);
  };
}

function plainControl(column: Column, old: Cell | undefined, adding: boolean): Control {
  const isBlob = old instanceof Uint8Array || column.type === "BLOB";
  const mayHaveLines = column.type === "TEXT" || typeof old === "string" && /[\r\n]/.test(old); // An input would strip their breaks.
  const input = h(mayHaveLines && !adding ? "textarea" : "input", {
    rows: 1, "aria-label": column.name, disabled: isBlob, spellcheck: "false",
    placeholder: isBlob ? "a blob, which only SQL can set" : adding && "its default",
  });
  input.value = isBlob ? "" : String(old ?? "");
  const shown = input.value; // as the browser has normalised its line breaks
  const edited = keepBreaks(input, old);
  const isNull = h("input", { type: "checkbox", checked: old === null, "aria-label": `NULL for ${column.name}` });
  input.addEventListener("input", () => { isNull.checked = false; });
  return {
    element: h("div.control", input, !column.not_null && h("label.line", isNull, "NULL")),
    edit() {
      if (isNull.checked) return old === null ? undefined : ["?", null];
      return !isBlob && (input.value !== shown || old === null) ? ["?", typed(column, old, edited())] : undefined;
    },
  };
}

function counterControl(column: Column, old?: Cell): Control {
  const how = h("select", { "aria-label": `How to change ${column.name}` }, h("option", { value: "add" }, `${old}, and add`), h("option", { value: "set" }, "recount to"));
  const amount = h("input", { type: "number", step: 1, "aria-label": column.name });
  return {
    element: h("div.control", how, amount),
    adds: () => how.value === "add",
    // The replica converts the text as SQL does, and refuses what is no whole number of 64 bits. A sum that overflows is refused too.
    edit: () => amount.value ? [how.value === "add" ? `${quote(column.name)} + ?` : "recount(?)", typed(column, old, amount.value)] : undefined,
  };
}

function insertion(table: Table, edits: Edit[]): Statement {
  const values = edits.length ? `(${edits.map((e) => e.name)}) VALUES (${edits.map((e) => e.sql)})` : "DEFAULT VALUES";
  return { sql: `INSERT INTO ${quote(table.name)} ${values}`, params: edits.map((e) => e.value) };
}

function update(table: Table, edits: Edit[], condition: Condition): Statement {
  const sets = edits.map((e) => `${e.name} = ${e.sql}`);
  return { sql: `UPDATE ${quote(table.name)} SET ${sets} WHERE ${condition.sql}`, params: [...edits.map((e) => e.value), ...condition.params] };
}

/** editRow opens a row's values, or with none, a new row. It writes only the columns that were changed, and only over values that it has shown. */
export function editRow(table: Table, values?: Cell[]) {
  const controls = table.columns.map((column, i) =>
    values && column.type === "COUNTER" ? counterControl(column, values[i]) : plainControl(column, values?.[i], !values));
  const where = table.key.map((name) => `${quote(name)} = ?`).join(" AND ");
  const key = keyOf(table, values ?? []);
  const seen = new SeenRow(table.name, { sql: where, params: key }, new Map(table.columns.map(({ name }, i) => [name, values?.[i] ?? null])));
  const execute = writer((statements: Statement[], options) => db.transaction(statements, options));
  let doubtful: string | undefined; // the edit whose answer was lost, as text

  async function write(statements: Statement[], replaced: string[] = []) {
    // Other values would go under another request id, and repeat an addition or an insert that was saved after all.
    const text = encode(statements);
    if (doubtful && doubtful !== text) {
      throw new Error("Your last try may have been saved. Repeat it unchanged, or close this and look at the row first.");
    }
    const { rows_affected: affected, warning } = await execute(statements).catch((error) => {
      if (error instanceof TidewatchError && error.maybeSaved) doubtful = text;
      throw error;
    });
    doubtful = undefined;
    if (affected === 0) throw new Error(values ? await seen.explainMiss(replaced) : "No row was written.");
    close();
    warn(warning);
  }

  async function save() {
    const edits = controls.flatMap((control, i): Edit | [] => {
      const [sql, value = null] = control.edit() ?? [];
      return sql ? { name: quote(table.columns[i]!.name), sql, value } : [];
    });
    if (!values) return write([insertion(table, edits)]);
    if (edits.length === 0) return close();
    const replaced = table.columns.filter((_, i) => controls[i]!.edit() && !controls[i]!.adds?.()).map(({ name }) => name);
    return write([update(table, edits, seen.unchanged(replaced))], replaced);
  }

  async function remove() {
    const change = !doubtful && await seen.describeChange(table.columns.map(({ name }) => name), "It is not deleted yet. Confirm again to delete it.");
    if (change) throw new Error(change);
    return write([{ sql: `DELETE FROM ${quote(table.name)} WHERE ${where}`, params: key }]);
  }

  const askFirst = () => askToDelete(table.name, table.key.map((name, i) => `${quote(name)} = ?${i + 1}`).join(" AND "), key, remove);
  const { close } = dialog(values ? "Edit a row" : "Add a row", form("form.stack", save,
    controls.map((control, i) => field(table.columns[i]!.name, control.element)),
    h("div.actions", h("button.primary", "Save"), values && h("button.link.danger.push", { type: "button", onclick: askFirst }, "Delete"))));
}
