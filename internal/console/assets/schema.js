// The schema: its tables, its roles and its text.

import { get, post } from "./api.js";
import { h } from "./dom.js";
import { joined, lines } from "./format.js";
import { live } from "./live.js";
import { confirm } from "./revoke.js";

function drawTable(table) {
  return h("li.card",
    h("a", { href: `#/tables/${encodeURIComponent(table.name)}` }, h("strong", table.name)),
    h("dl.sets", table.columns.map((c) => [
      h("dt", c.name),
      h("dd", c.type.toLowerCase(), table.key.includes(c.name) ? h("strong", " key") : !c.not_null && h("span.muted", " or NULL")),
    ])));
}

const drawRole = (role) => h("li.entry", h("strong", role.name), role.granted_by.length > 0 && h("span.muted", "granted by ", joined(role.granted_by)));

function migrate(text) {
  const input = h("textarea", { rows: 14, spellcheck: "false", "aria-label": "The new schema" });
  input.value = text;
  confirm("Change the schema", "Change it on every device", (options) => post("/v1/schema", { schema: input.value, based_on: text, ...options }), [input], {
    draw: (e) => e.steps?.length ? [h("h3", "The schema would change"), h("ul.chain", e.steps.map((step) => h("li", step)))] : h("p.muted", "Nothing differs yet."),
  });
}

export function schema(signal) {
  const load = async () => ({ ...await get("/v1/catalog"), ...await get("/v1/schema") });
  return live(signal, load, ({ tables, roles, schema }) => [
    h("div.toolbar", h("h1", "Schema"), h("button", { "data-key": "migrate", onclick: () => migrate(schema) }, "Change the schema")),
    h("ul.cards", tables.map(drawTable)),
    h("h2", "Roles"), h("ul.card.list", roles.map(drawRole)),
    h("h2", "In full, with its policies"), lines(schema),
  ]);
}
