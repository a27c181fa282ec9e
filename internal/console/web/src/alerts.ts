// What a person should look at: alerts, and who is writing most.

import { db, messageOf } from "./client.js";
import { type Child, fill, h, painter, problem, warn } from "./dom.js";
import { bytes } from "./format.js";
import { keyLink } from "./history.js";
import { onPoll, replica } from "./live.js";
import { revoke } from "./revoke.js";
import type { Alert, Status, Written } from "./tidewatch.js";
import { newRequestId } from "./writer.js";

/** topUpButton works once, so that a double click costs one allowance. */
export function topUpButton(key: string, failure: HTMLElement) {
  const requestId = newRequestId();
  function done({ warning }: Written) {
    fill(failure);
    warn(warning);
  }
  const onclick = () => db.topUp(key, { requestId }).then(done, (error) => fill(failure, problem(error)));
  return h("button.link", { "data-key": `top up ${key}`, "aria-label": `Top up ${key.slice(0, 12)}`, onclick }, "Top up");
}

/** ownAlerts draws those about this device, for the top of every page. */
export const ownAlerts = ({ key, alerts }: Status) => alerts.filter((a) => a.key === key).map((a) =>
  h(["low_allowance", "unaccepted_grant"].includes(a.kind) ? "p.notice.warn" : "p.notice.bad", `This device ${a.message}. `, a.op && acceptButton(a.op)));

function acceptButton(op: string) {
  const onclick = () => db.accept(op).catch((error) => warn(messageOf(error)));
  return h("button.link", { "data-key": `accept ${op}`, onclick }, "Accept");
}

function drawAlert(a: Alert, failure: HTMLElement) {
  return h("li.entry",
    h("span.line.grow", keyLink(a.key), `${a.message}.`, a.enrolled_by && h("span.muted", "Enrolled by ", keyLink(a.enrolled_by))),
    h("span.line.tools",
      h("a", { href: `#/activity/${a.key}` }, "Activity"),
      a.kind === "low_allowance" && topUpButton(a.key, failure),
      a.kind === "disputed_cut"
        ? h("button.link", { "data-key": `alert ${a.kind} ${a.key}`, onclick: () => revoke(a.key, { move: true, sinceMs: a.since_ms }) }, "Confirm or move")
        : h("button.link.danger", { "data-key": `alert ${a.kind} ${a.key}`, onclick: () => revoke(a.key) }, "Revoke")));
}

function follow<Data>(signal: AbortSignal, pick: (status: Status) => Data, draw: (data: Data) => Child) {
  const element = h("div"), paint = painter(element, draw);
  onPoll(signal, () => replica.status && paint(pick(replica.status)));
  return element;
}

export const othersAlerts = ({ key, alerts }: Status) => alerts.filter((a) => a.key !== key);

export const alerts = (signal: AbortSignal, failure: HTMLElement) => follow(signal, othersAlerts, (all) =>
  all.length > 0 && h("ul.card.list.alerts", { "aria-label": "Needs a look" }, all.map((a) => drawAlert(a, failure))));

export const writers = (signal: AbortSignal) => follow(signal, (status) => status.writers, (all) => all.length > 0 && [
  h("h2", "Writing most"),
  h("ul.card.list", all.map((w) =>
    h("li.entry", h("span.line.grow", keyLink(w.key), h("span.push.muted", `${bytes(w.recent)} in the last minutes, ${bytes(w.spent)} in all`))))),
]);
