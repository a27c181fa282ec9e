// Keeping a list still while a finger is at work on it.

import { useState, useSyncExternalStore } from "react";

/** How long after a touch a list stays as it is. */
const holdMs = 1500;

let isHeld = false, release: number | undefined;
const listeners = new Set<() => void>();

function setHeld(value: boolean) {
  isHeld = value;
  for (const listener of listeners) listener();
}

function listen(listener: () => void) {
  listeners.add(listener);
  return () => void listeners.delete(listener);
}

addEventListener("pointerdown", ({ target }) => {
  if (!(target as Element).closest("[data-steady]")) return;
  clearTimeout(release);
  release = window.setTimeout(() => setHeld(false), holdMs);
  setHeld(true);
}, { capture: true });

/**
 * The rows of a list whose elements have `data-steady`. While one of those is being tapped, the rows keep their places and
 * only their values change. A new row waits, and a row that has been removed stays, with `isGone`.
 */
export function useSteady<R>(rows: R[], idOf: (row: R) => string): (R & { isGone: boolean })[] {
  const isTapped = useSyncExternalStore(listen, () => isHeld);
  const [placed, setPlaced] = useState(rows);
  const isPlaced = placed.length === rows.length && placed.every((row, i) => idOf(row) === idOf(rows[i]!));
  const isStill = isTapped && placed.length > 0;
  if (!isStill && !isPlaced) setPlaced(rows);
  const present = new Map(rows.map((row) => [idOf(row), row]));
  return (isStill ? placed : rows).map((row) => ({ ...present.get(idOf(row)) ?? row, isGone: !present.has(idOf(row)) }));
}
