// Keeping the page current without holding a connection open.
//
// A browser allows six connections to one host, over all its tabs, so a seventh
// tab of streams would hang. Instead each visible tab polls the status, and
// reruns a view's query only once the position has moved.

import { get } from "./api.js";
import { fill, h, painter, problem } from "./dom.js";

const pollMs = 400;
// A view rests this many times as long as its query took, so that a slow one
// takes at most a fifth of one core, however fast the writes come.
const restFactor = 4;

const events = new EventTarget();

/** replica has the latest status, and the error if the last poll failed. */
export const replica = { status: null, error: null };

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** poll calls step now and then while the tab is visible, until it returns false. */
export async function poll(step) {
  while (await step() !== false) {
    do await sleep(pollMs); while (document.hidden);
  }
}

/** pollStatus keeps replica current, and returns when the token is refused. */
export function pollStatus() {
  return poll(async () => {
    try {
      Object.assign(replica, { status: await get("/v1/status"), error: null });
    } catch (error) {
      replica.error = error;
    }
    if (replica.error?.code === "unauthorized") return false;
    events.dispatchEvent(new Event("poll"));
  });
}

/** onPoll calls f now and after every poll, until signal aborts. */
export function onPoll(signal, f) {
  events.addEventListener("poll", f, { signal });
  f();
}

/**
 * live returns an element that shows draw(await load()), and follows the
 * database until signal aborts. Call its reload when load's inputs change.
 */
export function live(signal, load, draw) {
  const failure = h("div"), content = h("div", h("p.empty.loading", "Loading…"));
  const paint = painter(content, draw);
  let loadedAt, restUntil = 0, running = 0, latest = 0;

  const version = () => `${replica.status?.position} ${replica.status?.state_hash}`;

  async function reload() {
    const turn = ++latest, began = performance.now(), at = version();
    running++;
    const { data, error } = await load().then((data) => ({ data }), (error) => ({ error }));
    running--;
    if (turn !== latest || signal.aborted) return;
    const now = performance.now();
    restUntil = now + restFactor * (now - began);
    // While the replica is away, a notice above says so and the last answer stays.
    const away = ["unreachable", "catching_up"].includes(error?.code);
    loadedAt = away || error?.code === "overloaded" ? undefined : at;
    fill(failure, error && !away && problem(error));
    content.hidden = Boolean(error) && !away;
    if (!error) paint(data);
  }

  onPoll(signal, () => {
    if (!running && !replica.error && loadedAt !== version() && performance.now() >= restUntil) reload();
  });
  return Object.assign(h("div", failure, content), { reload });
}
