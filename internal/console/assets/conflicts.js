// Generated from internal/console/web by npm run build.
"use strict";
import { parse, records, stringify, writer } from "./api.js";
import { ask } from "./asking.js";
import { dialog, empty, facts, field, fill, form, h } from "./dom.js";
import { badge, joined, time, value } from "./format.js";
import { keyLink, opLink, rowName } from "./history.js";
import { live } from "./live.js";
const shownConflicts = 200;
const settle = writer("/v1/settlements");
const applying = { stranded: "Apply to a row", barred: "Make it after all", hidden: "Restore", entered_again: "It was a total", saved_back: "It was a recount", copied: "Undo the cancelled writes" };
async function select(clause, ...params) {
  const rows = await records(`SELECT * FROM tidewatch_conflicts ${clause}`, params);
  for (const row of rows) {
    for (const column of ["key", "written", "amounts", "recounts", "others"]) row[column] = parse(row[column]);
  }
  return rows;
}
const spell = (values) => Object.keys(values).length > 0 && joined(Object.entries(values).map(([column, v]) => [h("bdi", column), " = ", value(v)]));
function askAndApply(conflict, onSettled) {
  const takesRow = conflict.kind !== "hidden";
  const row = h("input", { value: stringify(conflict.key), spellcheck: "false" });
  const set = h("input", { placeholder: '{"column": "value"}', spellcheck: "false" });
  async function submit() {
    await settle({ conflict: conflict.id, decision: "apply", row: takesRow ? parse(row.value) : void 0, set: parse(set.value || "{}") });
    sheet.close();
    onSettled();
  }
  const sheet = dialog(applying[conflict.kind], form(
    "form",
    submit,
    takesRow ? field("The row's primary key, as JSON", row) : h("p", "The row comes back with its children, if its values are free."),
    field("Other values for its columns, as JSON", set),
    h("button.primary", "Apply")
  ));
}
function askAndRecount(conflict, onSettled) {
  const warning = h("div");
  let shown;
  function show(recounts) {
    shown = recounts;
    fill(warning, Object.keys(recounts).length > 0 ? ["The row will have ", spell(recounts), " on every device."] : "There is nothing to correct. Delete the row, or dismiss this.");
  }
  show(conflict.recounts);
  ask(applying[conflict.kind], warning, "Settle it", async () => {
    const [now] = await select("WHERE table_name = ? AND id = ?", conflict.table_name, conflict.id);
    if (now && stringify(now.recounts) !== stringify(shown)) {
      show(now.recounts);
      throw new Error("The count has just changed, so nothing was done. Look again, and confirm.");
    }
    await settle({ conflict: conflict.id, decision: "apply" });
    onSettled();
  });
}
function drawConflict(conflict, onSettled) {
  const { id, kind, others } = conflict;
  const askToApply = ["stranded", "barred", "hidden"].includes(kind) ? askAndApply : askAndRecount;
  const askToDismiss = () => ask(
    "Dismiss",
    "The rows stay as they are, and the write leaves this list on every device.",
    "Settle it",
    () => settle({ conflict: id, decision: "dismiss" }).then(onSettled)
  );
  return h(
    "li.card",
    h("div.line", h("strong", rowName(conflict.table_name, conflict.key)), badge(kind.replace("_", " "), "warn"), h("span.push.muted", time(conflict.time))),
    facts(
      ["Written by", [keyLink(conflict.author), " in ", opLink(conflict.op)]],
      ["Because", conflict.reason],
      ["Values", spell(conflict.written)],
      ["Amounts", spell(conflict.amounts)],
      ["It met", others.length > 0 && others.map((other) => h("div", opLink(other.op, other.verb), " by ", keyLink(other.author), " ", spell(other.amounts)))],
      ["If applied", spell(conflict.recounts)]
    ),
    h(
      "div.line",
      h("button", { "data-key": `apply ${id}`, onclick: () => askToApply(conflict, onSettled) }, applying[kind]),
      h("button", { "data-key": `dismiss ${id}`, onclick: askToDismiss }, "Dismiss")
    )
  );
}
export function conflicts(signal) {
  const page = live(signal, () => select("LIMIT ?", shownConflicts + 1), (all) => all.length === 0 ? empty("There are no conflicts.") : [
    h("ol.stack", all.slice(0, shownConflicts).map((conflict) => drawConflict(conflict, () => page.reload()))),
    all.length > shownConflicts && h("p.muted", `These are the first ${shownConflicts}.`)
  ]);
  return [h("div.toolbar", h("h1", "Conflicts")), page];
}
