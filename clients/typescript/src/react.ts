import { createContext, useContext, useEffect, useState } from "react";

import type { Tidewatch } from "./client.js";
import type { TidewatchError } from "./errors.js";
import { encode, type Params } from "./json.js";
import { backOff, sleep } from "./transport.js";
import type { Coverage, QueryOptions, Row, Status } from "./types.js";

const context = createContext<Tidewatch | null>(null);

/** Gives the hooks their client: `<TidewatchProvider value={db}>`. */
export const TidewatchProvider = context.Provider;

export function useTidewatch(): Tidewatch {
  const db = useContext(context);
  if (!db) throw new Error("put a <TidewatchProvider value={db}> above this component");
  return db;
}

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

const loading: Live<never> = { rows: [], loading: true };

/** Follows a SELECT for as long as the component is mounted. One that fails is tried again, since other rows or another schema may cure that. */
export function useQuery<R = Row>(sql: string, params?: Params, options?: Omit<QueryOptions, "signal">): Live<R> {
  const db = useTidewatch();
  const query = encode({ sql, params, options }); // compares by value, so callers need not memoise
  const [latest, setLatest] = useState<{ db: Tidewatch; query: string; live: Live<R> }>();
  useEffect(() => {
    const stop = new AbortController(), { signal } = stop;
    let live: Live<R> = loading, lost: TidewatchError | undefined;
    (async () => {
      for (let failures = 0; !signal.aborted; failures++) {
        const began = performance.now();
        let hasAnswered = false;
        try {
          for await (const { rows, synced, groups, unsynced_groups, error } of db.subscribe<R>(sql, params, { ...options, signal })) {
            failures = 0;
            hasAnswered = true;
            live = { rows, loading: false, synced, groups, unsynced_groups, error: error ?? lost };
            setLatest({ db, query, live });
          }
        } catch (error) {
          const failure = error as TidewatchError;
          if (failure.code === "lost_write") lost = failure;
          setLatest({ db, query, live: { rows: live.rows, loading: false, error: failure } });
          // The time since an answer may all have been idle, so then only a timeout shows that the run was long.
          const ranMs = hasAnswered && failure.code !== "timeout" ? 0 : Math.min(performance.now() - began, longestRunMs);
          await Promise.all([backOff(failures, signal, longestBackOffMs), sleep(restFactor * ranMs, signal)]);
        }
      }
    })();
    return () => stop.abort();
  }, [db, query]);
  return latest?.db === db && latest.query === query ? latest.live : loading;
}

export interface Polled {
  /** The last status that was had. */
  status?: Status;
  /** Why that is not current, as when the replica itself has stopped. */
  error?: TidewatchError;
}

/** Polls the replica's status: whether it is synced, and how many of its writes no peer has. */
export function useStatus(everyMs = 1000): Polled {
  const db = useTidewatch();
  const [polled, setPolled] = useState<Polled>({});
  useEffect(() => {
    let stopped = false;
    (async () => {
      while (!stopped) {
        const next = await db.status({ signal: AbortSignal.timeout(3000) }).then((status) => ({ status, error: undefined }), (error) => ({ error }));
        if (!stopped) setPolled((last) => ({ ...last, ...next }));
        await new Promise((resolve) => setTimeout(resolve, everyMs));
      }
    })();
    return () => void (stopped = true);
  }, [db, everyMs]);
  return polled;
}
