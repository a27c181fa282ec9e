// The schema: its tables, its roles and its text.

import { db } from "./client.js";
import { confirm } from "./confirm.js";
import { h } from "./dom.js";
import type { Table } from "./editor.js";
import { joined, lines } from "./format.js";
import { live } from "./live.js";
import type { Catalog } from "./tidewatch.js";

function drawTable(table: Table) {
  return h("li.card",
    h("a", { href: `#/tables/${encodeURIComponent(table.name)}` }, h("strong", table.name)),
    h("dl.sets", table.columns.map((c) => [
      h("dt", c.name),
      h("dd", c.type.toLowerCase(), table.key.includes(c.name) ? h("strong", " key") : !c.not_null && h("span.muted", " or NULL")),
    ])));
}

const drawRole = (role: Catalog["roles"][number]) => h("li.entry", h("strong", role.name), role.granted_by.length > 0 && h("span.muted", "granted by ", joined(role.granted_by)));

function migrate(text: string) {
  const input = h("textarea", { rows: 14, spellcheck: "false", "aria-label": "The new schema" });
  input.value = text;
  confirm("Change the schema", "Change it on every device", [input], {
    preview: () => db.dryRun({ schema: input.value, based_on: text }),
    act: (options) => db.migrate(input.value, { ...options, basedOn: text }),
    draw: (e) => e.steps?.length ? [h("h3", "The schema would change"), h("ul.chain", e.steps.map((step) => h("li", step)))] : h("p.muted", "Nothing differs yet."),
  });
}

export function schema(signal: AbortSignal) {
  const load = async () => ({ ...await db.catalog(), schema: await db.schema() });
  return live(signal, load, ({ tables, roles, schema }) => [
    h("div.toolbar", h("h1", "Schema"), h("button", { "data-key": "migrate", onclick: () => migrate(schema) }, "Change the schema")),
    h("ul.cards", tables.map(drawTable)),
    h("h2", "Roles"), h("ul.card.list", roles.map(drawRole)),
    h("h2", "In full, with its policies"), lines(schema),
  ]);
}
