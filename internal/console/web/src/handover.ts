// Asking a revoked device to hand over its photos and other values.

import { db, messageOf } from "./client.js";
import { dialog, fill, h } from "./dom.js";

/** Says in a dialog whether a device that has just been revoked may be wiped. It says nothing if the database has no values. */
export async function showHandOver(key: string) {
  const status = await db.status().catch(() => ({ values: true }));
  if (!status.values) return;
  const verdict = h("div", { "aria-live": "polite" }, h("p.muted", "Asking the device to hand over its photos and other values…"));
  dialog("The device is revoked", verdict);
  const answer = await db.askToHandOver(key).catch((error) => ({ may_wipe: false, reason: messageOf(error) }));
  if (answer.may_wipe) fill(verdict, h("p", "The device has handed over its photos and other values, and may be wiped."));
  else fill(verdict, h("p.notice.warn", `Do not wipe the device yet: ${answer.reason}. Run tidewatch wipe there, which hands them over first.`));
}
