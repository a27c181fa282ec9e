// Devices' names, fetched in batches as keys are drawn.

import { db } from "./client.js";
import { fill, h } from "./dom.js";

const freshMs = 5000, mostKnown = 5000;

const known = new Map<string, { name?: string; at: number }>(); // by key
const waiting = new Map<string, HTMLElement[]>(); // by key: the elements that are to show its name

async function fetchWaiting() {
  const batch = new Map(waiting);
  waiting.clear();
  if (known.size > mostKnown) known.clear();
  const names = await db.names([...batch.keys()]).catch(() => undefined);
  for (const [key, elements] of batch) {
    const name = names?.get(key);
    known.set(key, { name, at: performance.now() });
    for (const element of elements) fill(element, name);
  }
}

/** nameOf returns an element that shows a device's name, if it has one. It belongs beside the key, never in its place. */
export function nameOf(key: string) {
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
