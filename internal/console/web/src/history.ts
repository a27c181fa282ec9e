// What happened to a row, and what an operation did.

import { type Cell, db } from "./client.js";
import { type Child, dialog, empty, facts, h } from "./dom.js";
import { badge, joined, lines, plural, tag, time, value } from "./format.js";
import { live } from "./live.js";
import { nameOf } from "./names.js";
import type { ColumnSet, Explanation, RowWrite, Value } from "./tidewatch.js";

type RowChange = NonNullable<Explanation["changes"]>[number];

const longValue = 4000;
const shownItems = 200;

export const opLink = (op: string, text: Child = h("code", op.slice(0, 12))) =>
  h("button.link", { type: "button", "data-key": `op ${op}`, onclick: () => showOp(op) }, text);

export const keyLink = (key: string, digits?: number) => h("a.key", { href: `#/grants/${key}`, "data-key": `key ${key}` }, tag(key, digits), nameOf(key));

export const rowName = (table: string, key: Cell[]) => [table, " (", joined(key.map((v) => value(v))), ")"];

function liveDialog<Data>(title: string, load: () => Promise<Data>, draw: (data: Data) => Child) {
  const content = h("div");
  content.append(live(dialog(title, content).signal, load, draw));
}

function sets<Each extends ColumnSet>(list: Each[], lost: (set: Each) => boolean = () => false) {
  return h("dl.sets", list.map((set) => {
    const shown = [set.add && Number(set.value) > 0 && "+", set.value === "" ? h("span.special", "empty") : value(set.value, longValue)];
    return [h("dt", set.column), h("dd", lost(set) ? h("del", shown) : shown)];
  }));
}

function verdict(write: RowWrite) {
  if (write.status !== "live") return badge(write.status);
  const won = write.sets.filter((s) => s.won).length;
  if (!won && !write.won) return badge("overwritten");
  return badge(won < write.sets.length ? "partly in effect" : "in effect", "good");
}

function drawWrite(write: RowWrite) {
  return h("li.card",
    h("div.line", h("strong", write.verb), verdict(write), h("span.push.muted", time(write.time_ms))),
    sets(write.sets, (set) => !set.won),
    h("div.line.muted", "by", keyLink(write.author), opLink(write.op, write.status === "cancelled" ? "Why is it cancelled?" : "Details")));
}

/** showRow opens every write to a row, those that lost or were cancelled too. */
export function showRow(table: string, key: Cell[]) {
  liveDialog("Row history", () => db.history(table, key as Value[]), (writes) => [
    h("p", rowName(table, key)),
    writes.length ? h("ol.stack", writes.map(drawWrite)) : empty("Nobody has written this row."),
    h("p.muted", "A value that is struck out no longer counts. Times are by each author's own clock."),
  ]);
}

function some<Item>(items: Item[], draw: (item: Item) => Child) {
  return [items.slice(0, shownItems).map(draw), items.length > shownItems && h("li.muted", `and ${items.length - shownItems} more`)];
}

export const drawGrant = (g: { role: string; scope: string; replaces?: string }) => [h("strong", g.role), " in ", h("bdi", g.scope === "*" ? "every scope" : g.scope), g.replaces && [", in place of ", tag(g.replaces)]];

function drawChange(c: RowChange) {
  return h("li.card",
    h("div.line", h("strong", c.marker ? `settle the ${c.verb} of` : c.verb), h("span", rowName(c.table, c.row)),
      h("button.link.push", { onclick: () => showRow(c.table, c.row) }, "History")),
    sets(c.sets));
}

function drawChain(chain: Explanation["chains"][number]) {
  return h("ol.chain", chain.map((g, i) => i === chain.length - 1 ? h("li", h("strong", "the founders"))
    : h("li", keyLink(g.key), " ", drawGrant(g), " ", g.status !== "live" && badge(g.status))));
}

const section = (title: string, content: Child) => content && [h("h3", title), content];

function drawOp(e: Explanation) {
  const ops = (ids?: string[]) => ids?.length && h("span.line", some(ids, (id) => opLink(id)));
  return [
    e.reason && h("p.notice.bad", e.reason.replace(/\b([0-9a-f]{12})[0-9a-f]{52}\b/g, "$1"), ". ", e.by && opLink(e.by, "See it")),
    facts(
      ["Id", h("code", e.op)], ["Kind", [e.kind, " ", badge(e.status)]],
      ["Author", [keyLink(e.author), `, its operation number ${e.seq}`]],
      ["Written", [time(e.time_ms), " by the author's clock"]], ["Saved here", time(e.received_ms)],
      ["Also saved by", plural(e.acked_by.length, "peer")], ["Parents", ops(e.parents)],
      ["Ends", e.revokes && plural(e.revokes.length, "grant")], ["Keeps through", ops(e.marks ? [...(e.cut ?? []), ...e.marks.map((m) => m.op)] : e.cut)],
      ["Withdraws", e.withdraws && opLink(e.withdraws)],
      ["Founders", e.founders && [joined(e.founders.map((key) => tag(key))), `, of whom ${e.threshold} must sign`]]),
    section("Changes", e.changes && h("ol.stack", some(e.changes, drawChange))),
    section("Grants", e.grants && h("ul.chain", some(e.grants, (g) => h("li", keyLink(g.key), " ", drawGrant(g))))),
    section("Schema", e.schema && lines(e.schema)),
    section("By whose authority", e.chains.length > 0 && e.chains.map(drawChain)),
  ];
}

/** showOp opens what an operation did, by whose authority, and why it is cancelled if it is. */
export function showOp(op: string) {
  liveDialog("Operation", () => db.explain(op), drawOp);
}
