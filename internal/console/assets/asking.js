// Generated from internal/console/web by npm run build.
"use strict";
import { get, query, quote, records } from "./api.js";
import { dialog, form, h } from "./dom.js";
import { plural } from "./format.js";
export function ask(title, warning, verb, act) {
  const submit = () => act().then(() => sheet.close());
  const sheet = dialog(title, form("form.stack", submit, h("div", warning), h("button.primary.danger", verb)));
}
async function listReferences() {
  const { tables } = await get("/v1/catalog");
  const references = [];
  for (const { name: child } of tables) {
    const columns = await records("SELECT * FROM pragma_foreign_key_list(?) ORDER BY id, seq", [child]);
    for (const { id, table, on_delete } of columns.filter(({ seq }) => seq === 0)) {
      const pairs = columns.filter((column) => column.id === id);
      const parent = tables.find(({ name }) => name.toLowerCase() === String(table).toLowerCase());
      if (!parent) continue;
      const from = pairs.map((pair) => quote(String(pair.from))).join();
      const to = pairs.map((pair, i) => quote(String(pair.to ?? parent.key[i]))).join();
      references.push({ child, from, parent: parent.name, to, onDelete: String(on_delete) });
    }
  }
  return references;
}
const fates = { CASCADE: "will be deleted too", "SET NULL": "will lose the reference", "SET DEFAULT": "will lose the reference" };
async function listEffects(table, where, key) {
  const references = await listReferences();
  const reached = /* @__PURE__ */ new Map();
  let hasCycle = false;
  function follow(parent, condition, path) {
    for (const reference of references.filter((r) => r.parent === parent)) {
      const { child, from, to, onDelete } = reference;
      const fate = fates[onDelete];
      hasCycle ||= path.includes(reference);
      if (!fate || path.includes(reference)) continue;
      const refers = `(${from}) IN (SELECT ${to} FROM ${quote(parent)} WHERE ${condition})`;
      reached.set(fate + child, { child, fate, conditions: [...reached.get(fate + child)?.conditions ?? [], refers] });
      if (onDelete === "CASCADE") follow(child, refers, [...path, reference]);
    }
  }
  follow(table, where, []);
  const effects = [];
  for (const { child, fate, conditions } of reached.values()) {
    const [counted] = await records(`SELECT count(*) AS n FROM ${quote(child)} WHERE ${conditions.join(" OR ")}`, key);
    if (counted?.n) effects.push(`${hasCycle ? "At least " : ""}${plural(Number(counted.n), "row")} of ${child} ${fate}.`);
  }
  const children = [...reached.values()].map(({ child }) => child);
  return [...effects, ...await listUnknowns(table, children)];
}
async function listUnknowns(table, children) {
  const sql = "SELECT name FROM sqlite_master WHERE type = 'trigger' AND tbl_name COLLATE NOCASE IN (SELECT value FROM json_each(?)) ORDER BY name";
  const { rows: triggers, groups, unsynced_groups: unsynced } = await query(sql, [JSON.stringify([table, ...children])]);
  const lacksGroups = groups && (!groups.includes("*") || Boolean(unsynced?.length));
  return [
    ...children.length > 0 && lacksGroups ? ["Rows of groups that this device lacks, or has not synced, may be deleted too."] : [],
    ...triggers.length > 0 ? [`Triggers may change or delete other rows: ${triggers.join(", ")}.`] : []
  ];
}
export function askToDelete(table, where, key, remove) {
  const warning = h("div", { "aria-live": "polite" }, "Rows that refer to it may be deleted too.");
  let said;
  async function recount() {
    const effects = await listEffects(table, where, key).catch(() => ["Rows that refer to it may be deleted too. They could not be counted."]);
    const lines = effects.length > 0 ? effects : ["No other row goes with it."], before = said;
    warning.replaceChildren(...lines.map((text) => h("p", text)));
    said = lines.join();
    return (before ?? said) === said;
  }
  ask("Delete this row?", warning, "Delete it on every device", async () => {
    if (!await recount()) throw new Error("What goes with this row has changed. It is not deleted yet. Confirm again to delete it.");
    return remove();
  });
  void recount();
}
