// Devices' names, fetched in batches as keys are drawn.

import { get } from "./api.js";
import { fill, h } from "./dom.js";

const freshMs = 5000, batchKeys = 200, mostKnown = 5000;

const known = new Map(); // by key: { name, at }
const waiting = new Map(); // by key: the elements that are to show its name

async function fetchWaiting() {
  const batch = new Map(waiting), keys = [...batch.keys()];
  waiting.clear();
  if (known.size > mostKnown) known.clear();
  for (let i = 0; i < keys.length; i += batchKeys) {
    const part = keys.slice(i, i + batchKeys);
    const { devices } = await get("/v1/names", { keys: part.join() }).catch(() => ({ devices: [] }));
    for (const key of part) {
      const name = devices.find((device) => device.key === key)?.name;
      known.set(key, { name, at: performance.now() });
      batch.get(key).forEach((element) => fill(element, name));
    }
  }
}

/** nameOf returns an element that shows a device's name, if it has one. It belongs beside the key, never in its place. */
export function nameOf(key) {
  const { name, at = -Infinity } = known.get(key) ?? {};
  const element = h("bdi.name", name);
  if (performance.now() - at > freshMs) {
    if (waiting.size === 0) queueMicrotask(fetchWaiting);
    waiting.set(key, [...waiting.get(key) ?? [], element]);
  }
  return element;
}

/** forgetNames makes the next drawing ask again. */
export const forgetNames = () => known.clear();
