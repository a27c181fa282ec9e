// Revoking a key, and taking that back. Neither can be confirmed before its dry run is on the screen.

import { call, get, post, requestID } from "./api.js";
import { dialog, fill, form, h, problem, warn } from "./dom.js";
import { badge, count, plural, tag, time } from "./format.js";
import { drawGrant, opLink } from "./history.js";
import { showHandOver } from "./handover.js";
import { showTicket } from "./invites.js";
import { nameOf } from "./names.js";

const shownGrants = 8, shownOps = 5;

const andMore = (n, capped) => n > 0 && h("li.muted", `and ${capped ? "at least " : ""}${count(n)} more`);

async function drawOps(ids, total, fate) {
  const ops = await Promise.all(ids.slice(0, shownOps).map((id) => get(`/v1/ops/${id}`)));
  return total > 0 && [
    h("h3", `${plural(total, "operation")} would be ${fate}`),
    h("ul.chain", ops.map((o) => h("li", opLink(o.op, h("bdi", o.summary)))), andMore(total - ops.length)),
  ];
}

function drawLastSync({ linked, last_sync_ms }) {
  if (linked) return h("p", "The device is linked to this one now, and all its work so far is here.");
  if (!last_sync_ms) return h("p.notice.warn", "None of the device's work has reached this one. Whatever it has done would be cancelled.");
  return h("p.notice.warn", "The device's work has reached this one up to ", time(last_sync_ms), ". Whatever it has done since would be cancelled.");
}

async function drawEffect(e) {
  const { grants, revocations } = e;
  return [
    revocations.length > 0 && [
      h("h3", "Revocations that would change"),
      h("ul.chain", revocations.map((r) =>
        h("li", "of ", r.keys.slice(0, shownGrants).map((key) => tag(key)), " by ", tag(r.author), " would be ", badge(r.status)))),
    ],
    grants.length > 0 && [
      h("h3", "Grants that would change"),
      h("ul.chain", grants.slice(0, shownGrants).map((g) => h("li", tag(g.key), nameOf(g.key), " ", drawGrant(g), " would be ", badge(g.status))),
        andMore(grants.length - shownGrants, grants.length >= 1000)),
    ],
    await drawOps(e.cancelled_ops, e.cancelled, "cancelled"),
    await drawOps(e.revived_ops, e.revived, "back in effect"),
    e.cut && !e.cancelled && drawLastSync(e.cut),
    e.warning && h("p", `Warning: ${e.warning}.`),
    !e.cancelled && !e.revived && h("h3", "No operation that is here now would be affected"),
  ];
}

/**
 * confirm opens a dialog that shows act({dry_run: true}), anew whenever its
 * inputs change, and on confirmation calls act({request_id}). Until there is
 * enough to go on, act may answer null.
 */
export function confirm(title, verb, act, inputs, { draw = drawEffect, done = () => {} } = {}) {
  const effect = h("div.card.padded.effect", { "aria-live": "polite" }), button = h("button.primary.danger", verb);
  let latest = 0, id;

  async function preview() {
    const turn = ++latest;
    id = requestID();
    button.disabled = true;
    fill(effect, h("p.muted", "Working out what would happen…"));
    const { shown, error } = await act({ dry_run: true }).then((e) => e && draw(e)).then((shown) => ({ shown }), (error) => ({ error }));
    if (turn !== latest) return;
    fill(effect, error ? problem(error) : shown);
    effect.hidden = !error && !shown;
    button.disabled = !shown;
  }

  const submit = async () => {
    const answer = await act({ request_id: id });
    close();
    done(answer);
  };
  const body = form("form.stack", submit, inputs, effect, button);
  body.addEventListener("input", preview);
  const { close } = dialog(title, body);
  preview();
}

const localTime = (ms) => new Date(ms - new Date(ms).getTimezoneOffset() * 60_000).toISOString().slice(0, 19);

/**
 * revoke has no default for the cut, since the harmless-looking one would keep a thief's work. It signs the tips
 * of the dry run that is on the screen. With move, it replaces the cut of a key that is revoked already.
 */
export function revoke(key, { move, sinceMs } = {}) {
  const radio = (name) => h("input", { type: "radio", name });
  const [stolen, leaving, again, until, none] = ["why", "why", "why", "cut", "cut"].map(radio);
  const replace = h("input", { type: "checkbox" });
  const partial = h("input", { type: "checkbox" });
  const partly = h("fieldset", { hidden: true }, h("label", partial, "Go ahead, though this device has left out some groups, or cannot pay to end every grant"));
  const since = h("input", {
    type: "datetime-local", step: 1, max: localTime(Date.now() + 60_000), "aria-label": "When it was last in safe hands",
    oninput: () => {
      until.checked = true;
      sinceMs = undefined;
    },
  });
  if (sinceMs) {
    stolen.checked = until.checked = true;
    since.value = localTime(sinceMs);
  }
  const disputes = h("fieldset", { hidden: true });
  let disputed = {}; // the time that the choices in disputes are for, and the cut that has been picked among them
  let shown; // the cut of the latest dry run
  const cuts = h("fieldset", { hidden: true }, h("legend", "Which of its work stays?"),
    h("label", until, h("span.line", "What had arrived here by", since)),
    h("label", none, "Nothing"));

  function chosenCut() {
    if (leaving.checked) return { keep_all: true };
    if (again.checked) return { keep_live: true };
    if (stolen.checked && none.checked) return { keep_none: true };
    if (stolen.checked && until.checked && since.value) return { since: new Date(sinceMs ?? since.value).toISOString() };
  }

  function askAbout(proposed, since) {
    const choice = (cut, ...label) => h("label", h("input", { type: "radio", name: "last", oninput: () => { disputed.cut = cut; } }), h("span.line", label));
    disputed = { since };
    disputes.hidden = false;
    fill(disputes,
      h("legend", "These changes say that they were made on one side of that time, and arrived here on the other. Which is the last that was really the owner's?"),
      choice({ tips: proposed.tips }, "Go by when they arrived"),
      proposed.disputed.map((e) => choice({ keep_through: e.op }, "Keep up to ", h("bdi", e.summary), h("span.muted", "says ", time(e.time_ms), ", arrived ", time(e.received_ms)))));
  }

  function dryRun(cut) {
    const body = { key, ...cut, move, partial: partial.checked || undefined, dry_run: true };
    return post("/v1/revocations", body).catch(async (error) => {
      // A choice is offered only if it would overcome the refusal.
      if (error.code === "forbidden") {
        await post("/v1/revocations", { ...body, partial: true });
        partly.hidden = false;
      }
      throw error;
    });
  }

  async function preview() {
    cuts.hidden = !stolen.checked;
    const chosen = chosenCut();
    if (chosen?.since !== disputed.since) disputed = {};
    disputes.hidden = !disputed.since;
    const cut = disputed.since ? disputed.cut : chosen;
    if (!cut) return null;
    const mine = shown = {}, effect = await dryRun(cut);
    if (mine !== shown) return null;
    if (effect.cut.disputed.length > 0) return askAbout(effect.cut, cut.since);
    shown.tips = effect.cut.tips;
    return effect;
  }

  async function sign(options) {
    if (!stolen.checked && String((await dryRun(chosenCut())).cut.tips) !== String(shown.tips)) {
      leaving.dispatchEvent(new Event("input", { bubbles: true }));
      throw new Error("More of the device's work has just arrived, so nothing was changed. Look again, and confirm.");
    }
    const body = { key, tips: shown.tips, move, partial: partial.checked || undefined, ...options };
    return replace.checked ? post("/v1/replacements", { ...body, qr: true }) : post("/v1/revocations", body);
  }

  function done(answer) {
    if (answer.ticket) showTicket(answer);
    else if (replace.checked) warn(answer.warning);
    if (!stolen.checked && !move) showHandOver(key);
  }

  confirm(move ? "Move a cut" : "Revoke a device", move ? "Move" : "Revoke", (options) => options.dry_run ? preview() : sign(options), [
    h("p", tag(key, 64), nameOf(key)),
    h("fieldset", h("legend", "What happened?"),
      h("label", stolen, "It was stolen or lost"),
      h("label", leaving, "It is leaving, and all its work so far stays"),
      h("label", again, "It was revoked before or has cancelled work, and only what is live stays")),
    cuts,
    disputes,
    partly,
    !move && h("fieldset", h("label", replace, "Make a ticket for a device that replaces it")),
  ], { done });
}

export function withdraw(op) {
  confirm("Withdraw a revocation", "Withdraw", (options) => call("DELETE", `/v1/revocations/${op}?${new URLSearchParams(options)}`),
    [h("p", "The device gets its rights back, and what the revocation cancelled counts again.")]);
}
