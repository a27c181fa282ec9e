// The writes that wait for a person's decision, and the dialog that applies one.

import { ask } from "./asking.js";
import { db } from "./client.js";
import { dialog, empty, facts, field, fill, form, h } from "./dom.js";
import { badge, joined, time, value } from "./format.js";
import { keyLink, opLink, rowName } from "./history.js";
import { type LiveElement, live } from "./live.js";
import { type Conflict, decodeValues, encode, type Settlement, type Value } from "./tidewatch.js";
import { writer } from "./writer.js";

type Values = Record<string, Value>;

const shownConflicts = 200;
const settle = writer((settlement: Settlement, options) => db.settle(settlement, options));

const applying = { stranded: "Apply to a row", barred: "Make it after all", hidden: "Restore", entered_again: "It was a total", saved_back: "It was a recount", copied: "Undo the cancelled writes" };

const parse = <T extends Value[] | Values>(json: string) => decodeValues<T>(json, { reals: true });

const spell = (values: Values) => Object.keys(values).length > 0 && joined(Object.entries(values).map(([column, v]) => [h("bdi", column), " = ", value(v)]));

function askAndApply(conflict: Conflict, onSettled: () => void) {
  const takesRow = conflict.kind !== "hidden";
  const row = h("input", { value: encode(conflict.key), spellcheck: "false" });
  const set = h("input", { placeholder: '{"column": "value"}', spellcheck: "false" });
  async function submit() {
    await settle({ conflict: conflict.id, decision: "apply", row: takesRow ? parse<Value[]>(row.value) : undefined, set: parse<Values>(set.value || "{}") });
    sheet.close();
    onSettled();
  }
  const sheet = dialog(applying[conflict.kind], form("form", submit,
    takesRow ? field("The row's primary key, as JSON", row) : h("p", "The row comes back with its children, if its values are free."),
    field("Other values for its columns, as JSON", set),
    h("button.primary", "Apply")));
}

/** Later additions count on top of a recount, so the question is asked again if one arrives while it is open. */
function askAndRecount(conflict: Conflict, onSettled: () => void) {
  const warning = h("div");
  let shown: Values;
  function show(recounts: Values) {
    shown = recounts;
    fill(warning, Object.keys(recounts).length > 0 ? ["The row will have ", spell(recounts), " on every device."] : "There is nothing to correct. Delete the row, or dismiss this.");
  }
  show(conflict.recounts);
  ask(applying[conflict.kind], warning, "Settle it", async () => {
    const [now] = await db.conflicts({ table: conflict.table_name, id: conflict.id });
    if (now && encode(now.recounts) !== encode(shown)) {
      show(now.recounts);
      throw new Error("The count has just changed, so nothing was done. Look again, and confirm.");
    }
    await settle({ conflict: conflict.id, decision: "apply" });
    onSettled();
  });
}

function drawConflict(conflict: Conflict, onSettled: () => void) {
  const { id, kind, others } = conflict;
  const askToApply = ["stranded", "barred", "hidden"].includes(kind) ? askAndApply : askAndRecount;
  const askToDismiss = () => ask("Dismiss", "The rows stay as they are, and the write leaves this list on every device.", "Settle it",
    () => settle({ conflict: id, decision: "dismiss" }).then(onSettled));
  return h("li.card",
    h("div.line", h("strong", rowName(conflict.table_name, conflict.key)), badge(kind.replace("_", " "), "warn"), h("span.push.muted", time(conflict.time))),
    facts(
      ["Written by", [keyLink(conflict.author), " in ", opLink(conflict.op)]],
      ["Because", conflict.reason],
      ["Values", spell(conflict.written)],
      ["Amounts", spell(conflict.amounts)],
      ["It met", others.length > 0 && others.map((other) => h("div", opLink(other.op, other.verb), " by ", keyLink(other.author), " ", spell(other.amounts)))],
      ["If applied", spell(conflict.recounts)]),
    h("div.line",
      h("button", { "data-key": `apply ${id}`, onclick: () => askToApply(conflict, onSettled) }, applying[kind]),
      h("button", { "data-key": `dismiss ${id}`, onclick: askToDismiss }, "Dismiss")));
}

export function conflicts(signal: AbortSignal) {
  const page: LiveElement = live(signal, () => db.conflicts({ limit: shownConflicts + 1 }), (all) => all.length === 0 ? empty("There are no conflicts.") : [
    h("ol.stack", all.slice(0, shownConflicts).map((conflict) => drawConflict(conflict, () => page.reload()))),
    all.length > shownConflicts && h("p.muted", `These are the first ${shownConflicts}.`),
  ]);
  return [h("div.toolbar", h("h1", "Conflicts")), page];
}
