import { createContext, useContext, useEffect, useState } from "react";

import type { Tidewatch } from "./client.js";
import type { TidewatchError } from "./errors.js";
import { keepFollowing, type Live, loading } from "./following.js";
import { encode, type Params } from "./json.js";
import type { QueryOptions, Row, Status } from "./types.js";

export type { Live };

const context = createContext<Tidewatch | null>(null);

/** Gives the hooks their client: `<TidewatchProvider value={db}>`. */
export const TidewatchProvider = context.Provider;

export function useTidewatch(): Tidewatch {
  const db = useContext(context);
  if (!db) throw new Error("put a <TidewatchProvider value={db}> above this component");
  return db;
}

/** Follows a SELECT for as long as the component is mounted. One that fails is tried again, since other rows or another schema may cure that. */
export function useQuery<R = Row>(sql: string, params?: Params, options?: Omit<QueryOptions, "signal">): Live<R> {
  const db = useTidewatch();
  const query = encode({ sql, params, options }); // compares by value, so callers need not memoise
  const [latest, setLatest] = useState<{ db: Tidewatch; query: string; live: Live<R> }>();
  useEffect(() => {
    const stop = new AbortController();
    void keepFollowing<R>(db, sql, params, { ...options, signal: stop.signal }, (live) => setLatest({ db, query, live }));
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
