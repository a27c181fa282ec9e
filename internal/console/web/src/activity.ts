// The log of operations, newest first.

import { db } from "./client.js";
import { empty, h } from "./dom.js";
import { badge, time } from "./format.js";
import { keyLink, opLink } from "./history.js";
import { type LiveElement, live } from "./live.js";
import type { Entry, OpStatus } from "./tidewatch.js";

function drawEntry(e: Entry) {
  return h("li.entry",
    opLink(e.op, h(e.status === "cancelled" ? "del" : "span", h("bdi", e.summary))),
    e.status !== "live" && badge(e.status),
    h("span.line.push.muted", keyLink(e.author), time(e.received_ms)));
}

export function activity(signal: AbortSignal, author: string) {
  let status: OpStatus | undefined;
  const cursors: number[] = []; // where each page after the first begins

  const onchange = (e: Event) => {
    status = (e.target as HTMLSelectElement).value === "cancelled" ? "cancelled" : undefined;
    cursors.length = 0;
    page.reload();
  };
  const step = (text: string, possible: number, move: () => unknown) =>
    h("button", { disabled: !possible, "data-key": text, onclick: () => { move(); page.reload(); } }, text);
  const load = async () => ({
    depth: cursors.length,
    ...await db.logPage({ status, before: cursors.at(-1), author: author || undefined }),
  });
  const page: LiveElement = live(signal, load, ({ ops, next, depth }) => [
    ops.length ? h("ol.card.list", ops.map(drawEntry)) : empty(next ? "Nothing in this stretch. There may be older ones." : "No such operations."),
    h("div.pager", h("span"), (depth > 0 || next > 0) &&
      [step("Newer", depth, () => cursors.pop()), step("Older", next, () => cursors.at(-1) !== next && cursors.push(next))]),
  ]);
  return [
    h("div.toolbar",
      h("h1", "Activity", /^[0-9a-f]+$/.test(author) && [" of ", keyLink(author)]),
      h("select", { "aria-label": "Status", onchange },
        h("option", { value: "" }, "All operations"), h("option", { value: "cancelled" }, "Only cancelled"))),
    page,
  ];
}
