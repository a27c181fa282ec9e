// Warning of other people's changes to what a revocation would remove.

import { useEffect, useState } from "react";
import type { Effect, RowWrite, Tidewatch } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { count, nameOf } from "./data";

interface Found {
  /** The writes that stay live, to rows that only cancelled operations have inserted. */
  writes: RowWrite[];
  /** Some of the rows can have children, or not all were examined. */
  mayBeMore: boolean;
}

/** A thief chooses how many operations and rows there are, so only this many of each are examined. */
const mostExamined = 100;

async function find(db: Tidewatch, effect: Effect, signal: AbortSignal): Promise<Found> {
  const cancelled = new Set(effect.cancelled_ops);
  const ops = [];
  for (const op of effect.cancelled_ops.slice(0, mostExamined)) ops.push(await db.explain(op, { signal }));
  const inserts = ops.flatMap((op) => op.changes ?? []).filter(({ verb, marker }) => verb === "insert" && !marker);
  const writes = new Map<string, RowWrite>();
  for (const { table, row } of inserts.filter(({ table }) => table !== "tidewatch_names").slice(0, mostExamined)) {
    const staying = (await db.history(table, row, { signal })).filter(({ op, status }) => status === "live" && !cancelled.has(op));
    if (staying.some(({ verb }) => verb !== "update")) continue;
    for (const write of staying) writes.set(write.op, write);
  }
  const hasParents = inserts.some(({ table }) => table === "shelters" || table === "tasks");
  return { writes: [...writes.values()], mayBeMore: hasParents || effect.cancelled > ops.length || inserts.length > mostExamined };
}

export function Dependents({ effect }: { effect: Effect }) {
  const db = useTidewatch();
  const [found, setFound] = useState<Found>();
  useEffect(() => {
    const stop = new AbortController();
    find(db, effect, stop.signal).then(setFound, () => stop.signal.aborted || setFound({ writes: [], mayBeMore: true }));
    return () => stop.abort();
  }, [db, effect]);
  if (!found || found.writes.length === 0 && !found.mayBeMore) return null;
  const authors = new Set(found.writes.map((write) => nameOf({ key: write.author, name: write.author_name })));
  const known = `${count(found.writes.length, "change")} by ${[...authors].join(", ")}${found.mayBeMore ? ", and perhaps more" : ""}`;
  return (
    <p className="banner warn">
      What this phone added will go, and with it {authors.size > 0 ? known : "whatever others have entered there"}. Afterwards, look under “Changes to decide on”.
    </p>
  );
}
