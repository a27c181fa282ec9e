// Keeping the page current without holding a connection open.
//
// A browser allows six connections to one host, over all its tabs, so a seventh
// tab of streams would hang. Instead each visible tab polls the status, and
// reruns a view's query only once the position has moved.

import { codeOf, db } from "./client.js";
import { type Child, fill, h, painter, problem } from "./dom.js";
import type { Status } from "./tidewatch.js";

const pollMs = 400;
// A view rests this many times as long as its query took, so that a slow one
// takes at most a fifth of one core, however fast the writes come.
const restFactor = 4;

const events = new EventTarget();

/** replica has the latest status, and the error if the last poll failed. */
export const replica: { status?: Status; error?: unknown } = {};

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** poll calls step now and then while the tab is visible, while it returns true. */
export async function poll(step: () => Promise<boolean>) {
  while (await step()) {
    do await sleep(pollMs); while (document.hidden);
  }
}

/** pollStatus keeps replica current, and returns when the token is refused. */
export function pollStatus() {
  return poll(async () => {
    try {
      Object.assign(replica, { status: await db.status(), error: undefined });
    } catch (error) {
      replica.error = error;
    }
    if (codeOf(replica.error) === "unauthorized") return false;
    events.dispatchEvent(new Event("poll"));
    return true;
  });
}

/** onPoll calls f now and after every poll, until signal aborts. */
export function onPoll(signal: AbortSignal, f: () => unknown) {
  events.addEventListener("poll", f, { signal });
  f();
}

export type LiveElement = HTMLElement & { reload(): Promise<void> };

/**
 * live returns an element that shows draw(await load()), and follows the
 * database until signal aborts. Call its reload when load's inputs change.
 */
export function live<Data>(signal: AbortSignal, load: () => Promise<Data>, draw: (data: Data) => Child): LiveElement {
  const failure = h("div"), content = h("div", h("p.empty.loading", "Loading…"));
  const paint = painter(content, draw);
  let loadedAt: string | undefined, restUntil = 0, running = 0, latest = 0;

  const version = () => `${replica.status?.position} ${replica.status?.state_hash}`;

  async function reload() {
    const turn = ++latest, began = performance.now(), at = version();
    running++;
    const { data, error }: { data?: Data; error?: Error } = await load().then((data) => ({ data }), (error) => ({ error }));
    running--;
    if (turn !== latest || signal.aborted) return;
    const now = performance.now();
    restUntil = now + restFactor * (now - began);
    // While the replica is away, a notice above says so and the last answer stays.
    const code = codeOf(error), away = code === "unreachable" || code === "catching_up";
    loadedAt = away || code === "overloaded" ? undefined : at;
    fill(failure, error && !away && problem(error));
    content.hidden = Boolean(error) && !away;
    if (!error) paint(data as Data);
  }

  onPoll(signal, () => {
    if (!running && !replica.error && loadedAt !== version() && performance.now() >= restUntil) reload();
  });
  return Object.assign(h("div", failure, content), { reload });
}
