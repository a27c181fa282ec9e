// A live query that outlasts its failures, for the hooks.

import type { Tidewatch } from "./client.js";
import type { TidewatchError } from "./errors.js";
import type { Params } from "./json.js";
import { backOff, sleep } from "./transport.js";
import type { Coverage, QueryOptions } from "./types.js";

/** A live query's state. The coverage is that of its latest answer: `useStatus` says how things stand now. */
export interface Live<R> extends Partial<Coverage> {
  /** In the query's order, and empty until the first answer. */
  rows: R[];
  loading: boolean;
  /** Why `rows` is not current. It then holds the last answer, if there was one. A `lost_write` stays, beside the later answers, since no other call is told of it. */
  error?: TidewatchError;
}

const longestBackOffMs = 10_000;

/** A replica ends a query after this time. */
const longestRunMs = 10_000;

/** A replica has a live query rest for this many times as long as it ran. A failure ends the subscription, and that rest with it. */
const restFactor = 4;

export const loading: Live<never> = { rows: [], loading: true };

/** Shows each state of a SELECT until the signal aborts. */
export async function keepFollowing<R>(db: Tidewatch, sql: string, params: Params | undefined, options: QueryOptions & { signal: AbortSignal }, show: (live: Live<R>) => void) {
  const { signal } = options;
  let live: Live<R> = loading, lost: TidewatchError | undefined;
  for (let failures = 0; !signal.aborted; failures++) {
    const began = performance.now();
    let hasAnswered = false;
    try {
      for await (const { rows, synced, groups, unsynced_groups, error } of db.subscribe<R>(sql, params, options)) {
        failures = 0;
        hasAnswered = true;
        live = { rows, loading: false, synced, groups, unsynced_groups, error: error ?? lost };
        show(live);
      }
    } catch (error) {
      const failure = error as TidewatchError;
      if (failure.code === "lost_write") lost = failure;
      show({ rows: live.rows, loading: false, error: failure });
      // The time since an answer may all have been idle, so then only a timeout shows that the run was long.
      const ranMs = hasAnswered && failure.code !== "timeout" ? 0 : Math.min(performance.now() - began, longestRunMs);
      await Promise.all([backOff(failures, signal, longestBackOffMs), sleep(restFactor * ranMs, signal)]);
    }
  }
}
