// Generated from internal/console/web by npm run build.
"use strict";
import { get, post } from "./api.js";
import { dialog, fill, h } from "./dom.js";
export async function showHandOver(key) {
  const status = await get("/v1/status").catch(() => ({ values: true }));
  if (!status.values) return;
  const verdict = h("div", { "aria-live": "polite" }, h("p.muted", "Asking the device to hand over its photos and other values\u2026"));
  dialog("The device is revoked", verdict);
  const answer = await post("/v1/hand-overs", { key }).catch((error) => ({ may_wipe: false, reason: error.message }));
  if (answer.may_wipe) fill(verdict, h("p", "The device has handed over its photos and other values, and may be wiped."));
  else fill(verdict, h("p.notice.warn", `Do not wipe the device yet: ${answer.reason}. Run tidewatch wipe there, which hands them over first.`));
}
