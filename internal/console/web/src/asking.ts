// Asking before what cannot be undone.

import { type Cell, cells, db, quote, records } from "./client.js";
import { type Child, dialog, form, h } from "./dom.js";
import { plural } from "./format.js";

/** Opens a dialog whose button does `act`. */
export function ask(title: string, warning: Child, verb: string, act: () => Promise<unknown>) {
  const submit = () => act().then(() => sheet.close());
  const sheet: { close(): void } = dialog(title, form("form.stack", submit, h("div", warning), h("button.primary.danger", verb)));
}

/** A foreign key. Its columns are spelt as in SQL. */
type Reference = { child: string; from: string; parent: string; to: string; onDelete: string };

async function listReferences(): Promise<Reference[]> {
  const { tables } = await db.catalog();
  const references = [];
  for (const { name: child } of tables) {
    const columns = await records<Record<string, Cell>>("SELECT * FROM pragma_foreign_key_list(?) ORDER BY id, seq", [child]);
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

const fates: Record<string, string> = { CASCADE: "will be deleted too", "SET NULL": "will lose the reference", "SET DEFAULT": "will lose the reference" };

/** Says which rows a deletion takes with it. It goes round a cycle of references only once. */
async function listEffects(table: string, where: string, key: Cell[]): Promise<string[]> {
  const references = await listReferences();
  const reached = new Map<string, { child: string; fate: string; conditions: string[] }>();
  let hasCycle = false;
  function follow(parent: string, condition: string, path: Reference[]) {
    for (const reference of references.filter((r) => r.parent === parent)) {
      const { child, from, to, onDelete } = reference;
      const fate = fates[onDelete];
      hasCycle ||= path.includes(reference);
      if (!fate || path.includes(reference)) continue;
      const refers = `(${from}) IN (SELECT ${to} FROM ${quote(parent)} WHERE ${condition})`;
      reached.set(fate + child, { child, fate, conditions: [...(reached.get(fate + child)?.conditions ?? []), refers] });
      if (onDelete === "CASCADE") follow(child, refers, [...path, reference]);
    }
  }
  follow(table, where, []);
  const effects = [];
  for (const { child, fate, conditions } of reached.values()) {
    const [counted] = await records<{ n: number }>(`SELECT count(*) AS n FROM ${quote(child)} WHERE ${conditions.join(" OR ")}`, key);
    if (counted?.n) effects.push(`${hasCycle ? "At least " : ""}${plural(counted.n, "row")} of ${child} ${fate}.`);
  }
  const children = [...reached.values()].map(({ child }) => child);
  return [...effects, ...await listUnknowns(table, children)];
}

/** Says what a deletion may take that cannot be counted. */
async function listUnknowns(table: string, children: string[]): Promise<string[]> {
  const sql = "SELECT name FROM sqlite_master WHERE type = 'trigger' AND tbl_name COLLATE NOCASE IN (SELECT value FROM json_each(?)) ORDER BY name";
  const { rows: triggers, groups, unsynced_groups: unsynced } = await cells(sql, [JSON.stringify([table, ...children])]);
  const lacksGroups = groups && (!groups.includes("*") || Boolean(unsynced?.length));
  return [
    ...children.length > 0 && lacksGroups ? ["Rows of groups that this device lacks, or has not synced, may be deleted too."] : [],
    ...triggers.length > 0 ? [`Triggers may change or delete other rows: ${triggers.join(", ")}.`] : [],
  ];
}

/** Asks before a row is deleted. `where` finds the row, by numbered parameters for its key. */
export function askToDelete(table: string, where: string, key: Cell[], remove: () => Promise<unknown>) {
  const warning = h("div", { "aria-live": "polite" }, "Rows that refer to it may be deleted too.");
  let said: string | undefined;

  /** Counts, and reports whether the warning said the same already. */
  async function recount(): Promise<boolean> {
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
