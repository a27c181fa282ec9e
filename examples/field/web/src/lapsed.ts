// Finding the notices that are no longer true. The replica tells when a write is lost, but not when the loss ends.

import { useEffect, useRef } from "react";
import type { Change, Tidewatch } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { useWorld } from "./data";

async function findSettled(db: Tidewatch, key: string, notices: Change[]): Promise<Change[]> {
  if (notices.length === 0) return [];
  const { rows } = await db.query("SELECT id, kind FROM tidewatch_conflicts WHERE author = ?", [key], { stale: true });
  return notices.filter((notice) => !rows.some(({ id, kind }) => id === notice.conflict && kind === notice.kind));
}

/** Whether the winner is cancelled, or has removed the row, which the notice of a stranded change says better. */
async function isBackOrToldTwice(db: Tidewatch, lost: Change, notices: Change[]): Promise<boolean> {
  const winner = await db.explain(lost.by!);
  const isStranded = notices.some(({ op, kind }) => op === lost.op && kind === "stranded");
  return winner.status === "cancelled" || isStranded && Boolean(winner.changes?.some(({ verb }) => verb === "delete"));
}

/** How many later operations on its row are looked through for a decision on a write. */
const mostLater = 20;

/** Whether a write that lost to a removal has been moved to another row since, or this phone has decided on it. */
async function isDecided(db: Tidewatch, key: string, lost: Change): Promise<boolean> {
  const { changes: [own, ...rest] = [] } = await db.explain(lost.op);
  if (!own || rest.length > 0) return false; // The app writes one row at a time, and the notice may be of another.
  let looked = 0;
  for await (const { op } of db.log({ table: own.table, row: own.row })) {
    if (op === lost.op || ++looked > mostLater) break;
    const { author, status, changes: [marker, application] = [] } = await db.explain(op);
    const isOfOwn = marker?.marker && status === "live" && String(marker.sets.map(({ value }) => value)) === String(own.sets.map(({ value }) => value));
    if (isOfOwn && (application || author === key)) return true;
  }
  return false;
}

const leastRestMs = 500, longestRestMs = 20_000;
/** The list of conflicts reads every row, so a check rests this many times as long as it took. */
const restFactor = 9;

/** Checks the notices whenever they or the database have changed, and calls `onLapsed` with those that no longer hold. */
export function useLapsing(notices: Change[], onLapsed: (lapsed: Change[]) => void) {
  const db = useTidewatch(), { key, position, state_hash } = useWorld().status;
  const now = { notices, onLapsed, version: `${position} ${state_hash}` };
  const latest = useRef(now);
  useEffect(() => void (latest.current = now));
  useEffect(() => {
    const stop = new AbortController();
    let checked: typeof now | undefined;
    async function check(wanted: typeof now) {
      const settled = await findSettled(db, key, wanted.notices.filter((notice) => notice.conflict));
      if (settled.length > 0) wanted.onLapsed(settled);
      let hasFailed = false;
      for (const lost of wanted.notices.filter((notice) => notice.overwritten)) {
        const hasLapsed = async () => await isBackOrToldTwice(db, lost, wanted.notices) || await isDecided(db, key, lost);
        if (await hasLapsed().catch(() => void (hasFailed = true))) wanted.onLapsed([lost]);
      }
      if (!hasFailed) checked = wanted;
    }
    (async () => {
      while (!stop.signal.aborted) {
        const began = performance.now(), wanted = latest.current;
        // After a failure the notices stay, and the next turn tries again.
        if (wanted.notices !== checked?.notices || wanted.version !== checked.version) await check(wanted).catch(() => {});
        await new Promise((resolve) => setTimeout(resolve, Math.min(longestRestMs, Math.max(leastRestMs, restFactor * (performance.now() - began)))));
      }
    })();
    return () => stop.abort();
  }, [db, key]);
}
