// Whether the phone is connected, which of its changes nobody else has, and what became of them.

import { Check, CloudOff, RefreshCw, TriangleAlert } from "lucide-react";
import { useEffect, useState } from "react";
import type { Bookmark, Change, Explanation, Fates, Status } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { ago, clock, count, type Me, nameOf, useUnanswered, useWorld } from "./data";
import { describe, describeChange, placeOf, type RowChange } from "./describe";
import { keep, kept } from "./kept";
import { Meter, Sheet, useAttempt } from "./parts";

const connected = (s: Status) => s.peers.filter((peer) => peer.member && !peer.refusal);

/** Counts the writes and the photos that only this phone has. */
const unsent = (s: Status) => s.unacknowledged + (s.values?.unshared ?? 0);

function summary(s: Status, me: Me, isFailing: boolean) {
  if (!me.live) return { tone: "bad", Icon: CloudOff, text: "Shut out" };
  const waiting = unsent(s) > 0 ? ` · ${unsent(s)} unsent` : "";
  if (s.upgrade_needed) return { tone: "bad", Icon: TriangleAlert, text: "Update needed" };
  if (isFailing) return { tone: "bad", Icon: TriangleAlert, text: `Incomplete${waiting}` };
  if (connected(s).length === 0) return { tone: "warn", Icon: CloudOff, text: `Offline${waiting}` };
  if (!s.synced || s.limited_by) return { tone: "info", Icon: RefreshCw, text: `Catching up${waiting}` };
  return waiting ? { tone: "info", Icon: RefreshCw, text: `Sending${waiting}` } : { tone: "good", Icon: Check, text: "Up to date" };
}

export function SyncPill() {
  const { me, status } = useWorld();
  const [open, setOpen] = useState(false);
  const { tone, Icon, text } = summary(status, me, useUnanswered("failing"));
  return (
    <>
      <button className={`chip pill ${tone}`} aria-live="polite" onClick={() => setOpen(true)}><Icon />{text}</button>
      {open && <SyncSheet onClose={() => setOpen(false)} />}
    </>
  );
}

function SyncSheet({ onClose }: { onClose(): void }) {
  const db = useTidewatch(), { me, status: s } = useWorld();
  const [attempt, problem] = useAttempt();
  const peers = connected(s);
  if (!me.live) return <Sheet title="This phone is shut out" onClose={onClose}><Stranded /></Sheet>;
  const lastSync = s.last_sync_ms === null ? "Never in sync yet" : `Last in sync ${ago(s.last_sync_ms)}`;
  return (
    <Sheet title={peers.length > 0 ? "Connected" : "You are offline"} note={s.synced ? undefined : lastSync} onClose={onClose}>
      <p className={`banner ${unsent(s) > 0 ? "warn" : "good"}`}>
        {unsent(s) > 0
          ? `${count(unsent(s), "change")} saved only on this phone. Keep working: they are sent as soon as another device is in reach.`
          : "Everything you have changed is on another device too."}
      </p>
      {s.behind > 0 && <p>About {count(s.behind, "change")} still to fetch.</p>}
      {s.limited_by && <p>This phone's {s.limited_by} cannot keep up, so other people's changes show late.</p>}
      {(s.metered || s.battery_low) && <p>To save {s.metered ? "data" : "battery"}, this phone leaves it to others to pass changes on.</p>}
      {peers.length > 0 && <><h3>In reach</h3><p>{peers.map(nameOf).join(", ")}</p></>}
      {me.left !== null && <><h3>Allowance left</h3><Meter share={me.left} tone={me.left < 0.5 ? "warn" : "good"} label="Allowance left" /></>}
      {problem}
      <button className={s.paused ? "primary" : ""} onClick={() => attempt(() => db.setPaused(!s.paused).then(onClose))}>
        {s.paused ? "Go back online" : "Work offline, to save battery and data"}
      </button>
    </Sheet>
  );
}

/** Lists the changes that a revocation has cancelled, and saves them for a coordinator who may yet keep them. */
function Stranded() {
  const db = useTidewatch(), { me, shelters, status } = useWorld();
  const [attempt, problem, busy] = useAttempt();
  const [ops, setOps] = useState<string[]>();
  useEffect(() => void attempt(async () => {
    const cancelled = [];
    for await (const { op, kind } of db.log({ author: me.key, status: "cancelled" })) {
      if (kind !== "merge") cancelled.push(op);
    }
    setOps(cancelled);
  }), [status.cancelled]);
  const latest = useExplained(ops?.slice(0, 50) ?? []) ?? [];
  async function save() {
    const link = Object.assign(document.createElement("a"), { href: URL.createObjectURL(await db.exportOps()), download: `${nameOf(me)}.ops` });
    link.click();
    setTimeout(() => URL.revokeObjectURL(link.href), 60_000);
  }
  if (!ops?.length) return problem || (ops && <p className="banner off">None of your changes was cancelled.</p>);
  return (
    <>
      <p className="banner warn">
        {count(ops.length, "change")} from this phone {ops.length === 1 ? "was" : "were"} cancelled, and will not be sent.
        To have that work kept, save it to a file, and give the file to your coordinator.
      </p>
      <ul className="list">
        {latest.map((op) => {
          const { what, where } = describe(op, shelters);
          return <li className="row" key={op.op}><span className="grow">{what}<small>{[where, clock(op.time_ms)].filter(Boolean).join(" · ")}</small></span></li>;
        })}
      </ul>
      {problem}
      <button className="primary" disabled={busy} onClick={() => attempt(save)}>Save to a file</button>
    </>
  );
}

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

const noticeId = ({ op, by, status }: Change) => `${op.slice(0, 10)}-${by?.slice(0, 10) ?? status}`;

const advanced = (known: Known): Known => known.unread.length > 0 ? known : { ...known, readTo: known.heardTo };

function withFates(known: Known, { changes, resume }: Fates): Known {
  const unread = new Map(known.unread.map((change) => [noticeId(change), change]));
  const dismissed = new Set(known.dismissed);
  for (const change of changes) {
    if (!change.overwritten && change.status === "live") {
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
      for await (const fates of db.fates(known.readTo ?? 0, { signal: stop.signal })) setKnown((was) => withFates(was, fates));
    })().catch(console.error);
    return () => stop.abort();
  }, [db]);
  const dismiss = (...changes: Change[]) => setKnown((was) => advanced({
    ...was,
    unread: was.unread.filter((change) => !changes.includes(change)),
    dismissed: [...was.dismissed, ...changes.map(noticeId)].slice(-500),
  }));
  return { notices: known.unread, dismiss };
}

/** Explains some operations. The answer is undefined until it has come, and empty if it cannot be had. */
export function useExplained(ops: string[]): Explanation[] | undefined {
  const db = useTidewatch();
  const [explained, setExplained] = useState<Explanation[]>();
  useEffect(() => {
    const stop = new AbortController();
    Promise.all(ops.map((op) => db.explain(op, { signal: stop.signal }))).then(setExplained, () => stop.signal.aborted || setExplained([]));
    return () => stop.abort();
  }, [ops.join()]);
  return explained;
}

export function Notices() {
  const { notices, dismiss } = useNotices();
  const cancelled = notices.filter((change) => !change.overwritten);
  const [first, ...rest] = notices.filter((change) => change.overwritten);
  return (
    <div className="notices" role="status">
      {cancelled.length > 0 && <Cancelled changes={cancelled} onDismiss={() => dismiss(...cancelled)} />}
      {first && <Overwritten key={noticeId(first)} change={first} more={rest.length} onDismiss={() => dismiss(first)} />}
    </div>
  );
}

const sameRow = (a: RowChange, b: RowChange) => a.table === b.table && String(a.row) === String(b.row);

function Overwritten({ change, more, onDismiss }: { change: Change; more: number; onDismiss(): void }) {
  const { shelters } = useWorld();
  const explained = useExplained([change.op, change.by!]);
  if (!explained) return null;
  const [own, winner] = explained;
  const button = <button className="small" onClick={onDismiss}>{more > 0 ? `Next (${more} more)` : "Got it"}</button>;
  if (!own || !winner) {
    return (
      <article className="card notice">
        <b><TriangleAlert />A change of yours was overwritten</b>
        <div className="spread"><small className="grow">Its details cannot be read.</small>{button}</div>
      </article>
    );
  }
  const theirs = winner.changes!.find((a) => own.changes!.some((b) => sameRow(a, b))) ?? winner.changes![0]!;
  const mine = own.changes!.find((a) => sameRow(a, theirs)) ?? own.changes![0]!;
  const who = nameOf({ key: winner.author, name: winner.author_name }), place = placeOf(mine, shelters);
  return (
    <article className="card notice">
      <b><TriangleAlert />Your change{place && ` at ${place}`} was overwritten</b>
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
  const { shelters } = useWorld();
  const sample = useExplained(changes.slice(-3).map((change) => change.op)) ?? [];
  return (
    <article className="card notice">
      <b><TriangleAlert />{count(changes.length, "change")} from this phone {changes.length === 1 ? "was" : "were"} cancelled</b>
      {sample.map((op) => {
        const { what, where } = describe(op, shelters);
        return <p key={op.op}><s>{what}</s>{where && <small>{where}</small>}</p>;
      })}
      <div className="spread">
        <small className="grow">The right to make them was taken away.</small>
        <button className="small" onClick={onDismiss}>Got it</button>
      </div>
    </article>
  );
}
