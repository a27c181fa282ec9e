// A dialog for an action that cannot be confirmed before its dry run is on the screen.

import { db } from "./client.js";
import { type Child, dialog, fill, form, h, problem } from "./dom.js";
import { badge, count, plural, tag, time } from "./format.js";
import { drawGrant, opLink } from "./history.js";
import { nameOf } from "./names.js";
import type { ActionOptions, Effect, ProposedCut } from "./tidewatch.js";
import { newRequestId } from "./writer.js";

const shownGrants = 8, shownOps = 5;

const andMore = (n: number, capped = false) => n > 0 && h("li.muted", `and ${capped ? "at least " : ""}${count(n)} more`);

async function drawOps(ids: string[], total: number, fate: string) {
  const ops = await Promise.all(ids.slice(0, shownOps).map((id) => db.op(id)));
  return total > 0 && [
    h("h3", `${plural(total, "operation")} would be ${fate}`),
    h("ul.chain", ops.map((o) => h("li", opLink(o.op, h("bdi", o.summary)))), andMore(total - ops.length)),
  ];
}

function drawLastSync({ linked, last_sync_ms }: ProposedCut) {
  if (linked) return h("p", "The device is linked to this one now, and all its work so far is here.");
  if (!last_sync_ms) return h("p.notice.warn", "None of the device's work has reached this one. Whatever it has done would be cancelled.");
  return h("p.notice.warn", "The device's work has reached this one up to ", time(last_sync_ms), ". Whatever it has done since would be cancelled.");
}

async function drawEffect(e: Effect) {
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

interface Steps<Answer> {
  /** Makes the dry run. It gives nothing until there is enough to go on. */
  preview(): Promise<Effect | undefined>;
  draw?(effect: Effect): Child | Promise<Child>;
  act(options: ActionOptions): Promise<Answer>;
  done?(answer: Answer): void;
}

/** Opens a dialog that shows a preview, anew whenever its inputs change, and acts on confirmation. */
export function confirm<Answer>(title: string, verb: string, inputs: Child, steps: Steps<Answer>) {
  const effect = h("div.card.padded.effect", { "aria-live": "polite" }), button = h("button.primary.danger", verb);
  let latest = 0, requestId: string, changeAnswers: boolean | undefined;

  async function preview() {
    const turn = ++latest;
    requestId = newRequestId();
    button.disabled = true;
    fill(effect, h("p.muted", "Working out what would happen…"));
    const draw = async (e?: Effect) => ({ shown: e && await (steps.draw ?? drawEffect)(e), changesAnswers: e?.changes_answers });
    const { shown, changesAnswers, error }: { shown?: Child; changesAnswers?: boolean; error?: Error } = await steps.preview().then(draw).catch((error) => ({ error }));
    if (turn !== latest) return;
    changeAnswers = changesAnswers; // Whoever confirms has seen the warning.
    fill(effect, error ? problem(error) : shown);
    effect.hidden = !error && !shown;
    button.disabled = !shown;
  }

  const submit = async () => {
    const answer = await steps.act({ requestId, changeAnswers });
    close();
    steps.done?.(answer);
  };
  const body = form("form.stack", submit, inputs, effect, button);
  body.addEventListener("input", preview);
  const { close } = dialog(title, body);
  preview();
}
