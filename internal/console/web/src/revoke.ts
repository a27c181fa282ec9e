// Revoking a key, and taking that back.

import { codeOf, db } from "./client.js";
import { confirm } from "./confirm.js";
import { type Child, fill, h, warn } from "./dom.js";
import { tag, time } from "./format.js";
import { showHandOver } from "./handover.js";
import { showTicket } from "./invites.js";
import { nameOf } from "./names.js";
import type { Cut, Effect, ProposedCut, Ticket, WriteOptions, Written } from "./tidewatch.js";

const localTime = (ms: number) => new Date(ms - new Date(ms).getTimezoneOffset() * 60_000).toISOString().slice(0, 19);

/**
 * revoke has no default for the cut, since the harmless-looking one would keep a thief's work. It signs the tips
 * of the dry run that is on the screen. With move, it replaces the cut of a key that is revoked already.
 */
export function revoke(key: string, { move, sinceMs }: { move?: boolean; sinceMs?: number } = {}) {
  const radio = (name: string) => h("input", { type: "radio", name });
  const stolen = radio("why"), leaving = radio("why"), again = radio("why"), until = radio("cut"), none = radio("cut");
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
  let disputed: { since?: Cut["since"]; cut?: Cut } = {}; // the time that the choices in disputes are for, and the cut that has been picked among them
  let shown: { tips?: string[]; bystanders?: string[] } = {}; // the cut of the latest dry run
  const cuts = h("fieldset", { hidden: true }, h("legend", "Which of its work stays?"),
    h("label", until, h("span.line", "What had arrived here by", since)),
    h("label", none, "Nothing"));

  function chosenCut(): Cut | undefined {
    if (leaving.checked) return { keep_all: true };
    if (again.checked) return { keep_live: true };
    if (stolen.checked && none.checked) return { keep_none: true };
    if (stolen.checked && until.checked && since.value) return { since: new Date(sinceMs ?? since.value).toISOString() };
  }

  function askAbout(proposed: ProposedCut, since: Cut["since"]) {
    const choice = (cut: Cut, ...label: Child[]) => h("label", h("input", { type: "radio", name: "last", oninput: () => { disputed.cut = cut; } }), h("span.line", label));
    disputed = { since };
    disputes.hidden = false;
    fill(disputes,
      h("legend", "These changes say that they were made on one side of that time, and arrived here on the other. Which is the last that was really the owner's?"),
      choice({ tips: proposed.tips }, "Go by when they arrived"),
      proposed.disputed.map((e) => choice({ keep_through: e.op }, "Keep up to ", h("bdi", e.summary), h("span.muted", "says ", time(e.time_ms), ", arrived ", time(e.received_ms)))));
  }

  const revocationBy = (cut: Cut) => ({ key, ...cut, move, partial: partial.checked || undefined });

  function dryRun(cut: Cut) {
    const revocation = revocationBy(cut);
    return db.dryRun({ revoke: revocation }).catch(async (error) => {
      // A choice is offered only if it would overcome the refusal.
      if (codeOf(error) === "forbidden") {
        await db.dryRun({ revoke: { ...revocation, partial: true } });
        partly.hidden = false;
      }
      throw error;
    });
  }

  async function preview(): Promise<Effect | undefined> {
    cuts.hidden = !stolen.checked;
    const chosen = chosenCut();
    if (chosen?.since !== disputed.since) disputed = {};
    disputes.hidden = !disputed.since;
    const cut = disputed.since ? disputed.cut : chosen;
    if (!cut) return;
    const mine = {};
    shown = mine;
    const effect = await dryRun(cut), proposed = effect.cut!;
    if (mine !== shown) return;
    if (proposed.disputed.length > 0) return void askAbout(proposed, cut.since);
    shown.tips = proposed.tips;
    shown.bystanders = proposed.bystanders;
    return effect;
  }

  async function sign(options: WriteOptions): Promise<Written | Written & Ticket> {
    if (!stolen.checked && String((await dryRun(chosenCut()!)).cut!.tips) !== String(shown.tips)) {
      leaving.dispatchEvent(new Event("input", { bubbles: true }));
      throw new Error("More of the device's work has just arrived, so nothing was changed. Look again, and confirm.");
    }
    const revocation = { ...revocationBy({ tips: shown.tips! }), bystanders: shown.bystanders };
    if (String((await dryRun({ tips: shown.tips! })).cut!.bystanders) !== String(shown.bystanders)) {
      leaving.dispatchEvent(new Event("input", { bubbles: true }));
      throw new Error("The cut has just come to cancel other members' work, so nothing was changed. Look again, and confirm.");
    }
    return replace.checked ? db.replace({ ...revocation, qr: true }, options) : db.revoke(revocation, options);
  }

  function done(answer: Written | Written & Ticket) {
    if ("ticket" in answer) showTicket(answer);
    else if (replace.checked) warn(answer.warning);
    if (!stolen.checked && !move) showHandOver(key);
  }

  confirm(move ? "Move a cut" : "Revoke a device", move ? "Move" : "Revoke", [
    h("p", tag(key, 64), nameOf(key)),
    h("fieldset", h("legend", "What happened?"),
      h("label", stolen, "It was stolen or lost"),
      h("label", leaving, "It is leaving, and all its work so far stays"),
      h("label", again, "It was revoked before or has cancelled work, and only what is live stays")),
    cuts,
    disputes,
    partly,
    !move && h("fieldset", h("label", replace, "Make a ticket for a device that replaces it")),
  ], { preview, act: sign, done });
}

export function withdraw(op: string) {
  confirm("Withdraw a revocation", "Withdraw", h("p", "The device gets its rights back, and what the revocation cancelled counts again."), {
    preview: () => db.dryRun({ withdraw: op }),
    act: (options) => db.withdraw(op, options),
  });
}
