// Dealing with a phone that is stolen, lost or leaving.

import { useEffect, useState } from "react";
import { type Cut, type Effect, type Entry, type HandedOver, type ProposedCut, type Ticket, TidewatchError } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { ago, clock, count, nameOf, type Person, useRolesLeft } from "./data";
import { Dependents } from "./dependents";
import { describe, latestOps, useExplained } from "./describe";
import { explainWarning } from "./explain";
import { useAttempt } from "./parts";
import { TicketCode, useWhyNoInvitations } from "./tickets";

const reasons = {
  stolen: ["It was stolen", "Undo what the thief did, and invite a new phone"],
  broken: ["It is broken", "Keep its work, and invite a new phone"],
  leaving: ["They are leaving", "Keep their work"],
} as const;

type Reason = keyof typeof reasons;

/** The switches without which a cut would be refused. */
type Waivers = { partial?: true };

/** Whether a cut has been refused because it leaves something open that only a person can decide. */
function needsChoice(cut: Cut, error: unknown): boolean {
  const isOpen = "keep_through" in cut ? !("cancel_unordered" in cut) : "keep_all" in cut;
  return isOpen && isConstraint(error);
}

const isConstraint = (error: unknown) => error instanceof TidewatchError && error.code === "constraint";

const isForbidden = (error: unknown): error is TidewatchError => error instanceof TidewatchError && error.code === "forbidden";

const keepsWork = (cut: Cut) => Boolean(cut.keep_all || cut.keep_live || cut.keep_cancelled);

/** With `move`, it replaces the cut of a phone that is revoked already. `sinceMs` is then the time of a disputed cut. */
export function Revoke({ person, move, sinceMs }: { person: Person; move?: true; sinceMs?: number }) {
  const db = useTidewatch(), whyNoInvitations = useWhyNoInvitations();
  const [attempt, problem, busy] = useAttempt();
  const [reason, setReason] = useState<Reason | undefined>(move && "stolen");
  const [cut, setCut] = useState<Cut | undefined>(sinceMs ? { since: new Date(sinceMs) } : undefined);
  const [dispute, setDispute] = useState<ProposedCut>(); // of the time that was last chosen
  const [isOutdated, setOutdated] = useState(false);
  const [refused, setRefused] = useState<Cut>(); // as it was first chosen
  const [effect, setEffect] = useState<Effect & Waivers>();
  const [forbidden, setForbidden] = useState<string>(); // The replica's reason says from which phone to revoke.
  const [done, setDone] = useState<{ ticket?: Ticket; warning?: string; whyNoTicket?: string }>();
  // A revocation ends only the grants that this phone outranks, in the groups that it follows.
  const { roles: rolesLeft, mayHaveMore } = useRolesLeft(person.key, effect?.grants.filter((grant) => grant.status !== "live"));
  const mayWorkElsewhere = effect?.partial || mayHaveMore;
  const stillWorks = rolesLeft && `works as ${rolesLeft}. Ask someone who can end that to revoke it too.`;

  useEffect(() => {
    setEffect(undefined);
    setForbidden(undefined);
    setOutdated(false);
    let current = true;
    async function tryOut(cut: Cut, waivers: Waivers = {}): Promise<Effect & Waivers> {
      try {
        return { ...await db.dryRun({ revoke: { key: person.key, ...cut, move, ...waivers } }), ...waivers };
      } catch (error) {
        // A phone that has left out some of its groups may revoke only in the others.
        if (isForbidden(error) && !waivers.partial) return tryOut(cut, { ...waivers, partial: true });
        throw error;
      }
    }
    async function preview(cut: Cut) {
      try {
        const effect = await tryOut(cut);
        if (!current) return;
        // Where the clocks disagree, there is nothing to confirm until a person has chosen.
        if (effect.cut!.disputed.length > 0) setDispute(effect.cut);
        else setEffect(effect);
      } catch (error) {
        if (!current) return;
        if (needsChoice(cut, error)) setRefused((first) => first ?? cut);
        else if (isForbidden(error)) setForbidden(error.message);
        else throw error;
      }
    }
    if (cut) void attempt(() => preview(cut));
    return () => void (current = false);
  }, [cut]);

  if (done && move) return <p className="banner good">The phone is still shut out, and {outcome(effect!, "is", "are")}.</p>;
  if (done) {
    return (
      <>
        <p className={`banner ${stillWorks || mayWorkElsewhere ? "warn" : "good"}`}>
          {stillWorks ? "The old phone is revoked only in part" : `The old phone is shut out${mayWorkElsewhere ? " of the groups that you follow" : ""}`}
          {effect?.cancelled ? `, and ${count(effect.cancelled, "change")} undone` : ""}.
          {stillWorks && ` It still ${stillWorks}`}
          {mayWorkElsewhere && ` It may still work in ${stillWorks ? "groups that you do not follow" : "the others"}, so revoke it from a phone that follows them too.`}
          {done.ticket && ` The phone that scans this takes over as ${nameOf(person)}, with their tasks.`}
        </p>
        {done.warning && <p className="banner warn">Note: {explainWarning(done.warning)}.</p>}
        {reason === "leaving" && <HandOver person={person} />}
        {done.whyNoTicket && <p className="banner warn">No ticket could be made, so invite the new phone separately. {done.whyNoTicket}</p>}
        {done.ticket && <TicketCode ticket={done.ticket} />}
      </>
    );
  }
  if (!reason) {
    // There is no default: keeping everything would keep a thief's work.
    const choose = (chosen: Reason) => {
      setReason(chosen);
      if (chosen !== "stolen") setCut({ keep_all: true });
    };
    return (
      <>
        <h3>What happened to this phone?</h3>
        <ul className="list">
          {Object.entries(reasons).map(([id, [title, note]]) => (
            <li key={id}><button className="row" onClick={() => choose(id as Reason)}><span className="grow"><b>{title}</b><small>{note}</small></span></button></li>
          ))}
        </ul>
      </>
    );
  }
  async function revoke() {
    const revocation = { key: person.key, tips: effect!.cut!.tips, bystanders: effect!.cut!.bystanders, partial: effect!.partial, move };
    // Work may have arrived since the preview. What was shown is signed, so work that is to be kept must be shown first.
    // A thief's is only counted, or a thief who kept writing could never be revoked.
    const { key, tips, partial } = revocation;
    const now = await db.dryRun({ revoke: { key, ...keepsWork(cut!) ? cut! : { tips }, partial, move } });
    setEffect({ ...now, partial });
    if (keepsWork(cut!) && String(now.cut!.tips) !== String(tips)) return setOutdated(true);
    if (now.cut!.bystanders?.some((other) => !revocation.bystanders?.includes(other))) return setOutdated(true);
    let whyNoTicket: string | undefined;
    try {
      if (reason !== "leaving" && !move) {
        const replaced = await db.replace({ ...revocation, seconds: 12 * 3600 });
        return setDone({ ticket: replaced.ticket ? replaced : undefined, warning: replaced.warning });
      }
    } catch (error) {
      // A ticket needs more than a revocation does: an address, an allowance, and the right to grant the same roles.
      // The lack of those must not spare a thief. A broken phone can wait, unless its roles lie in groups that are left out here.
      if (!(error instanceof TidewatchError) || error.maybeSaved) throw error;
      const goesOnWithout = reason === "stolen" || revocation.partial && error.code === "forbidden";
      const lacksAddress = error.code === "bad_request" && whyNoInvitations;
      if (!goesOnWithout) throw lacksAddress || error;
      whyNoTicket = lacksAddress || `The reason: ${error.message}.`;
    }
    const { warning } = await db.revoke(revocation);
    setDone({ warning, whyNoTicket });
  }
  function chooseAfresh(cut?: Cut) {
    setRefused(undefined);
    setDispute(undefined);
    setCut(cut);
  }
  const lastHonest = refused?.keep_through as string | undefined;
  return (
    <>
      {reason === "stolen" && <ChooseCut person={person} undone={effect?.cancelled_ops ?? []} move={move} onChoose={chooseAfresh} />}
      {dispute && <ChooseDisputed proposed={dispute} onChoose={(cut) => { setRefused(undefined); setCut(cut); }} />}
      {lastHonest && <ChooseUnordered key={lastHonest} person={person} lastHonest={lastHonest} onChoose={setCut} />}
      {refused && !lastHonest && <ChooseCancelled onChoose={setCut} />}
      {problem}
      {forbidden && <p className="banner bad" role="alert">This phone cannot do that: {forbidden}.</p>}
      {effect?.warning && <p className="banner warn">Note: {explainWarning(effect.warning)}.</p>}
      {isOutdated && <p className="banner warn">More work has just arrived, so this has changed. Look again, and confirm.</p>}
      {effect && !move && !effect.cancelled && <LastSync cut={effect.cut!} />}
      {move && <p className="banner warn">Their phone may hold more work, which a revoked phone cannot send. To keep that, have them save it to a file, and add the file above.</p>}
      {effect && <Dependents effect={effect} />}
      {effect && move && <p className="banner warn">The phone stays shut out, and {outcome(effect, "will be", "will be")}.</p>}
      {effect && !move && (
        <p className={`banner ${effect.cancelled || stillWorks ? "warn" : "off"}`}>
          {effect.cancelled ? `${count(effect.cancelled, "change")} will be undone on every device` : "Nothing here will be undone"}
          {stillWorks ? `, but this phone still ${stillWorks}` : `, and nothing more from this phone will count${mayWorkElsewhere ? " in the groups that you follow" : ""}.`}
        </p>
      )}
      <button className="primary danger" disabled={!effect || busy} onClick={() => attempt(revoke)}>
        {move ? "Keep just this work" : effect?.partial ? "Revoke it from here all the same" : "Revoke this phone"}
      </button>
    </>
  );
}

function outcome({ cancelled, revived }: Effect, one: string, many: string) {
  const say = (n: number, fate: string) => n > 0 && `${count(n, "change")} ${n === 1 ? one : many} ${fate}`;
  return [say(revived, "brought back"), say(cancelled, "undone")].filter(Boolean).join(" and ") || "the same work stays";
}

/** Asks a phone that has been revoked to hand over its photos, and says whether it may be wiped. */
function HandOver({ person }: { person: Person }) {
  const db = useTidewatch();
  const [answer, setAnswer] = useState<HandedOver>();
  useEffect(() => {
    const asking = new AbortController();
    const fail = (error: Error) => asking.signal.aborted || setAnswer({ may_wipe: false, reason: error.message });
    db.askToHandOver(person.key, { signal: asking.signal }).then(setAnswer, fail);
    return () => asking.abort();
  }, [db, person.key]);
  if (!answer) return <p className="banner off">Asking it for any photos that only it has…</p>;
  if (answer.may_wipe) return <p className="banner good">It has handed over its photos, and may be wiped.</p>;
  return <p className="banner warn">Do not wipe it yet: {answer.reason}. Link it to a laptop that keeps all photos.</p>;
}

/** A cut can keep only what has arrived. */
function LastSync({ cut }: { cut: ProposedCut }) {
  if (cut.linked) return <p className="banner good">Their phone is in reach, and all its work is here.</p>;
  return (
    <p className="banner warn">
      {cut.last_sync_ms ? `Their work has reached this phone up to ${clock(cut.last_sync_ms)}, ${ago(cut.last_sync_ms)}` : "None of their work has reached this phone"}.
      Whatever they have not sent will be undone, so have them sync first if they can.
    </p>
  );
}

/** Says what some operations did, and when. */
function useDescribed(ops: string[]) {
  return (useExplained(ops) ?? []).map((op) => {
    const { what, where } = describe(op);
    return { op: op.op, what, note: [where, `says ${clock(op.time_ms)}`, `arrived ${clock(op.received_ms)}`].filter(Boolean).join(" · ") };
  });
}

const page = 20;

/** A phone's latest changes, newest first. */
function useRecent(person: Person, most = page, refresh = 0) {
  const db = useTidewatch();
  const [ops, setOps] = useState<string[]>([]);
  useEffect(() => {
    latestOps(db, person.key, most).then(setOps, () => {}); // a time can still be chosen
  }, [person.key, most, refresh]);
  return useDescribed(ops);
}

/** Asks about the changes that say that they were made on one side of the chosen time, and arrived on the other. */
function ChooseDisputed({ proposed, onChoose }: { proposed: ProposedCut; onChoose(cut: Cut): void }) {
  const [most, setMost] = useState(page);
  const disputed = useDescribed(proposed.disputed.slice(0, most).map(({ op }: Entry) => op));
  const choice = (label: string, note: string, cut: Cut) => (
    <label className="row">
      <input type="radio" name="disputed" aria-label={label} onChange={() => onChoose(cut)} />
      <span className="grow">{label}<small>{note}</small></span>
    </label>
  );
  return (
    <>
      <h3>The clocks disagree about {count(proposed.disputed.length, "change")}</h3>
      <p className="quiet">Each says that it was made on one side of that time, and arrived here on the other. A thief can claim any time. Pick the last that was really theirs.</p>
      <ul className="list">
        <li>{choice("Go by when they arrived", "Undo all that reached this phone after that time", { tips: proposed.tips })}</li>
        {disputed.map(({ op, what, note }) => <li key={op}>{choice(`Keep up to: ${what}`, note, { keep_through: op })}</li>)}
      </ul>
      {proposed.disputed.length > most && <button onClick={() => setMost(most + page)}>Show later ones</button>}
    </>
  );
}

const isToCome = (time: string) => new Date(time).getTime() > Date.now();

function ChooseCut({ person, undone, move, onChoose }: { person: Person; undone: string[]; move?: true; onChoose(cut?: Cut): void }) {
  const db = useTidewatch();
  const [attempt, problem] = useAttempt();
  const [most, setMost] = useState(page);
  const [imports, setImports] = useState(0);
  const recent = useRecent(person, most, imports);
  const take = (file?: File) => file && attempt(() => db.importOps(file).then(() => setImports(imports + 1)));
  // The form shows either a ticked choice or a time, and that is the cut which is sent.
  const [{ ticked, time = "" }, setShown] = useState<{ ticked?: string; time?: string }>({});
  function tick(id: string, cut: Cut) {
    setShown({ ticked: id });
    onChoose(cut);
  }
  function enter(time: string) {
    setShown({ time });
    onChoose(time && !isToCome(time) ? { since: new Date(time) } : undefined);
  }
  const choice = (id: string, label: string, cut: Cut, note?: string, struck?: boolean) => (
    <label className="row">
      <input type="radio" name="cut" aria-label={label} checked={ticked === id} onChange={() => tick(id, cut)} />
      <span className="grow">{struck ? <s>{label}</s> : label}{note && <small>{note}</small>}</span>
    </label>
  );
  return (
    <>
      <h3>Pick the last change that was really theirs</h3>
      <ul className="list">
        {recent.map(({ op, what, note }) => <li key={op}>{choice(op, what, { keep_through: op }, note, undone.includes(op))}</li>)}
        <li>{choice("none", "None: undo everything", { keep_none: true })}</li>
      </ul>
      {recent.length >= most && <button onClick={() => setMost(most + page)}>Show earlier changes</button>}
      {move && <label>Add changes from a file that their phone has saved<input type="file" onChange={(e) => take(e.target.files?.[0])} /></label>}
      {problem}
      <label>Or undo all that came after<input type="datetime-local" value={time} onChange={(e) => enter(e.target.value)} /></label>
      {isToCome(time) && <p className="banner bad" role="alert">That time has not come yet. Check the date.</p>}
    </>
  );
}

/** Asks about work in other groups that cannot be shown to be earlier or later than the last honest change. */
function ChooseUnordered({ person, lastHonest, onChoose }: { person: Person; lastHonest: string; onChoose(cut: Cut): void }) {
  const others = useRecent(person).filter(({ op }) => op !== lastHonest);
  const [kept, setKept] = useState([lastHonest]);
  const [undoesRest, setUndoesRest] = useState(false);
  function choose(keep_through: string[], undoes: boolean) {
    setKept(keep_through);
    setUndoesRest(undoes);
    onChoose(undoes ? { keep_through, cancel_unordered: true } : { keep_through });
  }
  const toggle = (op: string) => choose(kept.includes(op) ? kept.filter((other) => other !== op) : [...kept, op], undoesRest);
  return (
    <>
      <h3>Some of their work in other groups may have come before that</h3>
      <p className="quiet">If this phone is behind, sync and pick again. Otherwise tick what was really theirs, or undo it.</p>
      <ul className="list">
        {others.map(({ op, what, note }) => (
          <li key={op}>
            <label className="row">
              <input type="checkbox" aria-label={`Also keep: ${what}`} checked={kept.includes(op)} onChange={() => toggle(op)} />
              <span className="grow">Also keep: {what}<small>{note}</small></span>
            </label>
          </li>
        ))}
        <li>
          <label className="row">
            <input type="checkbox" aria-label="Undo the rest" checked={undoesRest} onChange={() => choose(kept, !undoesRest)} />
            <span className="grow">Undo the rest<small>even if it came before</small></span>
          </label>
        </li>
      </ul>
    </>
  );
}

/** Asks about work that an earlier revocation or a change of policy has undone. */
function ChooseCancelled({ onChoose }: { onChoose(cut: Cut): void }) {
  const choice = (label: string, note: string, cut: Cut) => (
    <li>
      <label className="row">
        <input type="radio" name="cancelled" aria-label={label} onChange={() => onChoose(cut)} />
        <span className="grow">{label}<small>{note}</small></span>
      </label>
    </li>
  );
  return (
    <>
      <h3>An earlier revocation or a change of rules has undone some of their work</h3>
      <ul className="list">
        {choice("Leave it undone", "It may be a thief's", { keep_live: true })}
        {choice("Keep it", "It counts again if that revocation is taken back, or a promotion allows it", { keep_cancelled: true })}
      </ul>
    </>
  );
}
