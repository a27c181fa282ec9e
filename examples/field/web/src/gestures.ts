// What a double tap and the Back button do.

const doubleTapMs = 500;
const fingerPixels = 40;

/**
 * Drops the second tap of a double tap, since the first has often put another control under the finger.
 * A control that counts moves nothing, and each tap on one is an entry. So those, which are within elements that have
 * `data-repeats`, may be tapped one after another at any speed.
 */
export function ignoreDoubleTaps() {
  let last: MouseEvent | undefined, hasLastCounted = false;
  addEventListener("click", (tap) => {
    const target = tap.target as Element, control = target.closest("button") ?? (target.matches("dialog") ? target : null);
    if (tap.detail === 0) return; // It came from the keyboard.
    const isSecond = last && tap.timeStamp - last.timeStamp < doubleTapMs && Math.hypot(tap.x - last.x, tap.y - last.y) < fingerPixels;
    const counts = target.closest("[data-repeats]") !== null;
    if (!control || !isSecond || counts && hasLastCounted) {
      last = tap;
      hasLastCounted = counts;
      return;
    }
    tap.preventDefault();
    tap.stopImmediatePropagation();
  }, { capture: true });
}

const repeatMs = 1000;

/**
 * Gives a repeated tap to the control that counted the last one, if that control has been pushed from under the finger
 * meanwhile, as by a note or a photo that arrives above it.
 */
export function followMovedCounts() {
  let last: { control: HTMLButtonElement; box: DOMRect; timeStamp: number } | undefined;
  addEventListener("click", (tap) => {
    if (tap.detail === 0) return; // It came from the keyboard, or from here.
    const control = (tap.target as Element).closest<HTMLButtonElement>("[data-repeats] button");
    const isWithin = ({ left, right, top, bottom }: DOMRect) => left <= tap.x && tap.x <= right && top <= tap.y && tap.y <= bottom;
    if (last && tap.timeStamp - last.timeStamp < repeatMs && isWithin(last.box) && !isWithin(last.control.getBoundingClientRect())) {
      tap.preventDefault();
      tap.stopImmediatePropagation();
      last.timeStamp = tap.timeStamp;
      if (last.control.isConnected) last.control.click();
    } else if (last?.control === control && isWithin(last.box)) {
      last.timeStamp = tap.timeStamp;
    } else {
      last = control ? { control, box: control.getBoundingClientRect(), timeStamp: tap.timeStamp } : undefined;
    }
  }, { capture: true });
  // A finger that scrolls has moved the control itself.
  for (const gesture of ["wheel", "pointercancel"]) addEventListener(gesture, () => last = undefined, { capture: true, passive: true });
}

/** What closes each open sheet, with the topmost last. */
const closers: (() => void)[] = [];

/** The history has one entry for all the sheets. It stays after they have closed, since removing it would take a navigation. */
let hasEntry = history.state === "sheet";

function addEntry() {
  if (!hasEntry) history.pushState("sheet", "");
  hasEntry = true;
}

addEventListener("popstate", ({ state }) => {
  const isBack = hasEntry && state !== "sheet" && !location.hash;
  hasEntry = state === "sheet";
  if (!isBack) return;
  if (closers.length === 0) return history.back();
  if (closers.length > 1) addEntry();
  closers.at(-1)!();
});

/** Has Back call `close` instead of leaving the app, until the returned function is called. */
export function closeOnBack(close: () => void): () => void {
  closers.push(close);
  addEntry();
  return () => void closers.splice(closers.indexOf(close), 1);
}
