// Asking a revoked device to hand over its photos and other values.

import { get, post } from "./api.js";
import { dialog, fill, h } from "./dom.js";

type HandedOver = { may_wipe: boolean; reason?: string };

/** Says in a dialog whether a device that has just been revoked may be wiped. It says nothing if the database has no values. */
export async function showHandOver(key: string) {
  const status = (await get("/v1/status").catch(() => ({ values: true }))) as { values?: unknown };
  if (!status.values) return;
  const verdict = h("div", { "aria-live": "polite" }, h("p.muted", "Asking the device to hand over its photos and other values…"));
  dialog("The device is revoked", verdict);
  const answer = (await post("/v1/hand-overs", { key }).catch((error: Error) => ({ may_wipe: false, reason: error.message }))) as HandedOver;
  if (answer.may_wipe) fill(verdict, h("p", "The device has handed over its photos and other values, and may be wiped."));
  else fill(verdict, h("p.notice.warn", `Do not wipe the device yet: ${answer.reason}. Run tidewatch wipe there, which hands them over first.`));
}
