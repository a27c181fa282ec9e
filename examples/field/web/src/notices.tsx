// Telling a volunteer of each change of theirs that was overwritten, cancelled or left in no row.

import { TriangleAlert } from "lucide-react";
import { useEffect, useState } from "react";
import type { Bookmark, Change, Fates, Status } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { changeOf, ConflictsSheet, outcomes } from "./conflicts";
import { count, nameOf, useWorld } from "./data";
import { describe, describeChange, type RowChange, useExplained, yourChange } from "./describe";
import { keep, kept } from "./kept";
import { useLapsing } from "./lapsed";

/**
 * What has become of this phone's writes. Only `readTo` and `dismissed` are kept between runs: the replica tells
 * the rest again. With nothing kept it tells all from the start, so a notice may come twice, but none is missed.
 */
interface Known {
  /** No notice before this is unread. */
  readTo?: Bookmark;
  heardTo?: Bookmark;
  unread: Change[];
  dismissed: string[];
}

/** As many as leave a cookie small. */
const dismissedKept = 60;

const noticeId = ({ op, by, status, conflict, kind }: Change) => `${op.slice(0, 10)}-${conflict ? kind + conflict.split(".")[1]! : by?.slice(0, 10) ?? status}`;

const advanced = (known: Known): Known => known.unread.length > 0 ? known : { ...known, readTo: known.heardTo };

function withFates(known: Known, { changes, resume }: Fates): Known {
  const unread = new Map(known.unread.map((change) => [noticeId(change), change]));
  const dismissed = new Set(known.dismissed);
  for (const change of changes) {
    if (!change.overwritten && !change.conflict && change.status === "live") {
      // A write that is back in effect may be cancelled again, and that is news.
      const cancellation = noticeId({ ...change, status: "cancelled" });
      unread.delete(cancellation);
      dismissed.delete(cancellation);
    } else if (!dismissed.has(noticeId(change))) {
      unread.set(noticeId(change), change);
    }
  }
  return advanced({ ...known, heardTo: resume, unread: [...unread.values()], dismissed: [...dismissed] });
}

function recall(status: Status): Known {
  const [first = "", ...dismissed] = kept("notices", status)?.split(".") ?? [];
  const readTo = /^\d{1,15}-[0-9a-f]{16}$/.test(first) ? first : undefined;
  return { readTo, heardTo: readTo, unread: [], dismissed };
}

function useNotices() {
  const db = useTidewatch(), { status } = useWorld();
  const [known, setKnown] = useState(() => recall(status));
  useEffect(() => keep("notices", status, [known.readTo, ...known.dismissed.slice(-dismissedKept)].join(".")), [known]);
  useEffect(() => {
    const stop = new AbortController();
    (async () => {
      // After a failure it begins again from the same place, which repeats notices and misses none.
      while (!stop.signal.aborted) {
        try {
          for await (const fates of db.fates(known.readTo ?? 0, { signal: stop.signal })) setKnown((was) => withFates(was, fates));
        } catch {
          await new Promise((resolve) => setTimeout(resolve, 5000));
        }
      }
    })();
    return () => stop.abort();
  }, [db]);
  // A notice that has lapsed does not count as read, since its cause may come back.
  useLapsing(known.unread, (lapsed) => setKnown((was) => advanced({ ...was, unread: was.unread.filter((change) => !lapsed.includes(change)) })));
  const dismiss = (...changes: Change[]) => setKnown((was) => advanced({
    ...was,
    unread: was.unread.filter((change) => !changes.includes(change)),
    dismissed: [...was.dismissed, ...changes.map(noticeId)].slice(-500),
  }));
  return { notices: known.unread, dismiss };
}

export function Notices() {
  const { notices, dismiss } = useNotices();
  const cancelled = notices.filter((change) => !change.overwritten && !change.conflict);
  const [first, ...rest] = notices.filter((change) => change.overwritten || change.conflict);
  // The sheet outlasts the notice that opened it, which a decision ends.
  const [deciding, setDeciding] = useState<Change>();
  function endDeciding() {
    dismiss(...notices.filter((change) => change === deciding));
    setDeciding(undefined);
  }
  return (
    <div className="notices" role="status">
      {cancelled.length > 0 && <Cancelled changes={cancelled} onDismiss={() => dismiss(...cancelled)} />}
      {first && (first.conflict
        ? <Conflicted key={noticeId(first)} change={first} more={rest.length} onDismiss={() => dismiss(first)} onDecide={() => setDeciding(first)} />
        : <Overwritten key={noticeId(first)} change={first} more={rest.length} onDismiss={() => dismiss(first)} />)}
      {deciding && <ConflictsSheet onClose={endDeciding} />}
    </div>
  );
}

const sameRow = (a: RowChange, b: RowChange) => a.table === b.table && String(a.row) === String(b.row);

interface NoticeProps {
  change: Change;
  /** How many notices follow this one. */
  more: number;
  onDismiss(): void;
}

const Dismiss = ({ more, onDismiss }: Omit<NoticeProps, "change">) => <button className="small" onClick={onDismiss}>{more > 0 ? `Next (${more} more)` : "Got it"}</button>;

function Conflicted({ change, more, onDismiss, onDecide }: NoticeProps & { onDecide(): void }) {
  const explained = useExplained([change.op]);
  if (!explained) return null;
  const mine = changeOf(explained[0], change.conflict!), { fate, why } = outcomes[change.kind!];
  return (
    <article className="card notice">
      <b><TriangleAlert />{yourChange(mine)} {fate}</b>
      <p>{mine && describeChange(mine)}<small>{why}</small></p>
      <div className="buttons">
        <button className="small primary" onClick={onDecide}>Decide</button>
        <Dismiss more={more} onDismiss={onDismiss} />
      </div>
    </article>
  );
}

function Overwritten({ change, more, onDismiss }: NoticeProps) {
  const explained = useExplained([change.op, change.by!]);
  if (!explained) return null;
  const [own, winner] = explained;
  const button = <Dismiss more={more} onDismiss={onDismiss} />;
  if (!own || !winner) {
    return (
      <article className="card notice">
        <b><TriangleAlert />A change of yours was overwritten</b>
        <div className="spread"><small className="grow">Its details cannot be read.</small>{button}</div>
      </article>
    );
  }
  const ownWrites = own.changes!.filter(({ marker }) => !marker), theirWrites = winner.changes!.filter(({ marker }) => !marker);
  const theirs = theirWrites.find((a) => ownWrites.some((b) => sameRow(a, b))) ?? winner.changes![0]!;
  const mine = ownWrites.find((a) => sameRow(a, theirs)) ?? own.changes![0]!;
  const who = nameOf({ key: winner.author, name: winner.author_name });
  return (
    <article className="card notice">
      <b><TriangleAlert />{yourChange(mine)} was overwritten</b>
      <dl>
        <dt>You</dt><dd><s>{describeChange(mine)}</s></dd>
        <dt>{who}</dt><dd>{describeChange(theirs)}</dd>
      </dl>
      <div className="spread">
        <small className="grow">They had not seen yours yet.</small>
        {button}
      </div>
    </article>
  );
}

function Cancelled({ changes, onDismiss }: { changes: Change[]; onDismiss(): void }) {
  const [most, setMost] = useState(3);
  const sample = useExplained(changes.slice(-most).map((change) => change.op)) ?? [];
  return (
    <article className="card notice">
      <b><TriangleAlert />{count(changes.length, "change")} from this phone {changes.length === 1 ? "was" : "were"} cancelled</b>
      <div className="scrolls">
        {sample.toReversed().map((op) => {
          const { what, where } = describe(op);
          return <p key={op.op}><s>{what}</s>{where && <small>{where}</small>}</p>;
        })}
        {changes.length > most && <button className="small" onClick={() => setMost(most + 20)}>Show earlier ones</button>}
      </div>
      <div className="spread">
        <small className="grow">The right to make them was taken away.</small>
        <button className="small" onClick={onDismiss}>Got it</button>
      </div>
    </article>
  );
}
