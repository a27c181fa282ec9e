// What a person should look at: alerts, and who is writing most.

import { post, requestID } from "./api.js";
import { fill, h, painter, problem, warn } from "./dom.js";
import { bytes } from "./format.js";
import { keyLink } from "./history.js";
import { onPoll, replica } from "./live.js";
import { revoke } from "./revoke.js";

/** topUpButton works once, so that a double click costs one allowance. */
export function topUpButton(key, failure) {
  const id = requestID();
  function done({ warning }) {
    fill(failure);
    warn(warning);
  }
  const onclick = () => post("/v1/top-ups", { key, request_id: id }).then(done, (error) => fill(failure, problem(error)));
  return h("button.link", { "data-key": `top up ${key}`, "aria-label": `Top up ${key.slice(0, 12)}`, onclick }, "Top up");
}

/** ownAlerts draws those about this device, for the top of every page. */
export const ownAlerts = ({ key, alerts }) => alerts.filter((a) => a.key === key).map((a) =>
  h(["low_allowance", "unaccepted_grant"].includes(a.kind) ? "p.notice.warn" : "p.notice.bad", `This device ${a.message}. `, a.op && acceptButton(a.op)));

function acceptButton(op) {
  const onclick = () => post("/v1/acceptances", { op }).catch((error) => warn(error.message));
  return h("button.link", { "data-key": `accept ${op}`, onclick }, "Accept");
}

function drawAlert(a, failure) {
  return h("li.entry",
    h("span.line.grow", keyLink(a.key), `${a.message}.`, a.enrolled_by && h("span.muted", "Enrolled by ", keyLink(a.enrolled_by))),
    h("span.line.tools",
      h("a", { href: `#/activity/${a.key}` }, "Activity"),
      a.kind === "low_allowance" && topUpButton(a.key, failure),
      a.kind === "disputed_cut"
        ? h("button.link", { "data-key": `alert ${a.kind} ${a.key}`, onclick: () => revoke(a.key, { move: true, sinceMs: a.since_ms }) }, "Confirm or move")
        : h("button.link.danger", { "data-key": `alert ${a.kind} ${a.key}`, onclick: () => revoke(a.key) }, "Revoke")));
}

function follow(signal, pick, draw) {
  const element = h("div"), paint = painter(element, draw);
  onPoll(signal, () => replica.status && paint(pick(replica.status)));
  return element;
}

export const othersAlerts = ({ key, alerts }) => alerts.filter((a) => a.key !== key);

export const alerts = (signal, failure) => follow(signal, othersAlerts, (all) =>
  all.length > 0 && h("ul.card.list.alerts", { "aria-label": "Needs a look" }, all.map((a) => drawAlert(a, failure))));

export const writers = (signal) => follow(signal, (status) => status.writers, (all) => all.length > 0 && [
  h("h2", "Writing most"),
  h("ul.card.list", all.map((w) =>
    h("li.entry", h("span.line.grow", keyLink(w.key), h("span.push.muted", `${bytes(w.recent)} in the last minutes, ${bytes(w.spent)} in all`))))),
]);
