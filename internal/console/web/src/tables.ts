// The tables, a page at a time.

import { type Cell, cells, db, quote } from "./client.js";
import { empty, grid, h, searchBox } from "./dom.js";
import { editRow, keyOf, type Table } from "./editor.js";
import { cell, count } from "./format.js";
import { showRow } from "./history.js";
import { type LiveElement, live } from "./live.js";
import { encode } from "./tidewatch.js";

const pageRows = 50;

type View = { search: string; sort: string | null; descending: boolean; offset: number };

async function pick(name: string) {
  const { tables } = await db.catalog();
  return { tables, table: tables.find((t) => t.name === name) ?? tables[0] };
}

// Without a sort or a search this reads only the page, however large the table.
async function readPage(table: Table, { search, sort, descending, offset }: View) {
  const columns = table.columns.map((c) => quote(c.name));
  const where = search ? `WHERE ${columns.map((c) => `instr(lower(${c}), lower(?1))`).join(" OR ")}` : "";
  const order = [...sort ? [quote(sort) + (descending ? " DESC" : "")] : [], ...table.key.map(quote)];
  const { rows } = await cells(
    `SELECT ${columns} FROM ${quote(table.name)} ${where} ORDER BY ${order} LIMIT ${pageRows + 1} OFFSET ${offset}`,
    search ? [search] : []);
  return { rows: rows.slice(0, pageRows), more: rows.length > pageRows };
}

export function tables(signal: AbortSignal, name: string) {
  const view: View = { search: "", sort: null, descending: false, offset: 0 };
  let seen: Set<string> | null = null; // the rows last drawn, so that new and changed ones can flash

  function change(to: Partial<View>) {
    Object.assign(view, { offset: 0 }, to);
    seen = null;
    page.reload();
  }

  function heading(table: Table, column: Table["columns"][number]) {
    const sorted = view.sort === column.name;
    const onclick = () => change({ sort: column.name, descending: sorted && !view.descending });
    return h("th", {
      class: !["TEXT", "BLOB"].includes(column.type) && "right",
      "aria-sort": sorted && (view.descending ? "descending" : "ascending"),
    }, h("button.plain", { onclick, "data-key": `sort ${column.name}` },
      column.name, h("small", column.type.toLowerCase(), table.key.includes(column.name) && " key")));
  }

  function row(table: Table, values: Cell[]) {
    const key = keyOf(table, values);
    const onclick = () => getSelection()?.isCollapsed && showRow(table.name, key);
    const edit = (e: Event) => {
      e.stopPropagation();
      editRow(table, values);
    };
    return h(seen && !seen.has(encode(values)) ? "tr.opens.fresh" : "tr.opens", { onclick },
      values.map(cell), h("td.right.tools",
        h("button.link", { "data-key": `edit ${encode(key)}`, onclick: edit }, "Edit"), " ",
        h("button.link", { "data-key": `row ${encode(key)}` }, "History")));
  }

  function pager(table: Table, shown: number, more: boolean) {
    const step = (text: string, by: number, possible: boolean) =>
      h("button", { disabled: !possible, "data-key": text, onclick: () => change({ offset: view.offset + by }) }, text);
    return h("div.pager",
      h("span.muted", shown > 0 && `Rows ${count(view.offset + 1)} to ${count(view.offset + shown)}`),
      h("button", { "data-key": "add", onclick: () => editRow(table) }, "Add a row"),
      (more || view.offset > 0) && [step("Previous", -pageRows, view.offset > 0), step("Next", pageRows, more)]);
  }

  function draw({ table, rows = [], more = false }: { table?: Table; rows?: Cell[][]; more?: boolean }) {
    if (!table) return empty("The schema has no tables.");
    const body = rows.map((values) => row(table, values));
    seen = new Set(rows.map(encode));
    return [
      rows.length ? grid([...table.columns.map((c) => heading(table, c)), h("th", h("span.offscreen", "History"))], body)
        : empty(view.search ? "No row matches." : "No rows here. They will appear as they arrive."),
      pager(table, rows.length, more),
    ];
  }

  const tabs = live(signal, () => pick(name), ({ tables, table }) =>
    h("nav.chips", { "aria-label": "Tables" }, tables.map((t) => h("a", {
      href: `#/tables/${encodeURIComponent(t.name)}`, "aria-current": t.name === table?.name && "page",
    }, t.name))));
  const page: LiveElement = live(signal, async () => {
    const { table } = await pick(name);
    return { table, ...view, ...table && await readPage(table, view) };
  }, draw);
  return [h("h1.offscreen", "Tables"), h("div.toolbar", tabs, searchBox("Search rows", (search) => change({ search }))), page];
}
