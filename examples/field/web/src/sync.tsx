// Whether the phone is connected, and which of its changes nobody else has.

import { Check, CloudOff, RefreshCw, TriangleAlert } from "lucide-react";
import { useEffect, useState } from "react";
import type { Status } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { ConflictsSheet } from "./conflicts";
import { ago, clock, count, type Me, nameOf, useUnanswered, useWorld } from "./data";
import { describe, type Explained, latestOps, useExplained } from "./describe";
import { Storage } from "./own";
import { Meter, Sheet, useAttempt } from "./parts";

const connected = (s: Status) => s.peers.filter((peer) => peer.member && !peer.refusal);

/** Counts the writes and the photos that only this phone has. */
export const unsent = (s: Status) => s.unacknowledged + (s.values?.unshared ?? 0);

function summary(s: Status, me: Me, isStopped: boolean, isFailing: boolean, lacksGroups: boolean) {
  if (isStopped) return { tone: "bad", Icon: TriangleAlert, text: "Stopped" };
  if (!me.live) return { tone: "bad", Icon: CloudOff, text: "Shut out" };
  const waiting = unsent(s) > 0 ? ` · ${unsent(s)} unsent` : "";
  if (s.upgrade_needed) return { tone: "bad", Icon: TriangleAlert, text: "Update needed" };
  if (isFailing) return { tone: "bad", Icon: TriangleAlert, text: `Incomplete${waiting}` };
  if (connected(s).length === 0) return { tone: "warn", Icon: CloudOff, text: `Offline${waiting}` };
  if (!s.synced || s.limited_by) return { tone: "info", Icon: RefreshCw, text: `Catching up${waiting}` };
  if (waiting) return { tone: "info", Icon: RefreshCw, text: `Sending${waiting}` };
  return lacksGroups ? { tone: "warn", Icon: TriangleAlert, text: "Partly up to date" } : { tone: "good", Icon: Check, text: "Up to date" };
}

export function SyncPill() {
  const { me, status, isStopped, unsynced } = useWorld();
  const [open, setOpen] = useState(false);
  const { tone, Icon, text } = summary(status, me, isStopped, useUnanswered("failing"), unsynced.length > 0);
  return (
    <>
      <button className={`chip pill ${tone}`} aria-live="polite" onClick={() => setOpen(true)}><Icon />{text}</button>
      {open && <SyncSheet onClose={() => setOpen(false)} />}
    </>
  );
}

function SyncSheet({ onClose }: { onClose(): void }) {
  const db = useTidewatch(), { me, status: s, unsynced } = useWorld();
  const [attempt, problem] = useAttempt();
  const [isDeciding, setDeciding] = useState(false);
  const peers = connected(s);
  if (!me.live) return <Sheet title="This phone is shut out" onClose={onClose}><Stranded /><Storage atRisk="any cancelled work that is not in a file" /></Sheet>;
  const lastSync = s.last_sync_ms === null ? "Never in sync yet" : `Last in sync ${ago(s.last_sync_ms)}`;
  return (
    <Sheet title={peers.length > 0 ? "Connected" : "You are offline"} note={s.synced ? undefined : lastSync} onClose={onClose}>
      <p className={`banner ${unsent(s) > 0 ? "warn" : "good"}`}>
        {unsent(s) > 0
          ? `${count(unsent(s), "change")} saved only on this phone. Keep working: they are sent as soon as another device is in reach.`
          : "Everything you have changed is on another device too."}
      </p>
      {s.unacknowledged > 0 && <Unsent key={s.unacknowledged} />}
      {s.behind > 0 && <p>About {count(s.behind, "change")} still to fetch.</p>}
      {s.synced && unsynced.length > 0 && (
        <p className="banner warn">These groups' rows may be out of date or missing: {unsynced.map((group) => group === "*" ? "any that this phone has not heard of" : group).join(", ")}.</p>
      )}
      {s.limited_by && <p>This phone's {s.limited_by} cannot keep up, so other people's changes show late.</p>}
      {(s.metered || s.battery_low) && <p>To save {s.metered ? "data" : "battery"}, this phone leaves it to others to pass changes on.</p>}
      {peers.length > 0 && <><h3>In reach</h3><p>{peers.map(nameOf).join(", ")}</p></>}
      {me.left !== null && <><h3>Allowance left</h3><Meter share={me.left} tone={me.left < 0.5 ? "warn" : "good"} label="Allowance left" /></>}
      {problem}
      <button className={s.paused ? "primary" : ""} onClick={() => attempt(() => db.setPaused(!s.paused).then(onClose))}>
        {s.paused ? "Go back online" : "Work offline, to save battery and data"}
      </button>
      <button onClick={() => setDeciding(true)}>Changes to decide on</button>
      <Storage atRisk={unsent(s) > 0 ? count(unsent(s), "unsent change") : undefined} />
      {isDeciding && <ConflictsSheet onClose={() => setDeciding(false)} />}
    </Sheet>
  );
}

function Changes({ ops }: { ops: Explained[] }) {
  return (
    <ul className="list">
      {ops.map((op) => {
        const { what, where } = describe(op);
        return <li className="row" key={op.op}><span className="grow">{what}<small>{[where, clock(op.time_ms)].filter(Boolean).join(" · ")}</small></span></li>;
      })}
    </ul>
  );
}

/** Lists those of the phone's latest changes that no other device has. */
function Unsent() {
  const db = useTidewatch(), { me, status } = useWorld();
  const [ops, setOps] = useState<string[]>([]);
  useEffect(() => void latestOps(db, me.key, Math.min(status.unacknowledged, 20)).then(setOps, () => {}), []);
  return <Changes ops={(useExplained(ops) ?? []).filter((op) => op.acked_by.length === 0)} />;
}

/** Lists the changes that a revocation has cancelled, and saves them for a coordinator who may yet keep them. */
function Stranded() {
  const db = useTidewatch(), { me, status } = useWorld();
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
      <Changes ops={latest} />
      {problem}
      <button className="primary" disabled={busy} onClick={() => attempt(save)}>Save to a file</button>
    </>
  );
}
