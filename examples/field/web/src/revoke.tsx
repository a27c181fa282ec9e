// Dealing with a phone that is stolen, lost or leaving.

import { useEffect, useState } from "react";
import { type Cut, type Effect, type Ticket, TidewatchError } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { ago, count, nameOf, type Person, useRolesLeft, useWorld } from "./data";
import { describe } from "./describe";
import { useAttempt } from "./parts";
import { TicketCode } from "./people";
import { useExplained } from "./sync";

const reasons = {
  stolen: ["It was stolen", "Undo what the thief did, and invite a new phone"],
  broken: ["It is broken", "Keep its work, and invite a new phone"],
  leaving: ["They are leaving", "Keep their work"],
} as const;

type Reason = keyof typeof reasons;

/** Whether a cut has been refused because it leaves something open that only a person can decide. */
function needsChoice(cut: Cut, error: unknown): boolean {
  const isOpen = "keep_through" in cut ? !("cancel_unordered" in cut) : Object.keys(cut).length === 0;
  return isOpen && error instanceof TidewatchError && error.code === "constraint";
}

const isForbidden = (error: unknown): error is TidewatchError => error instanceof TidewatchError && error.code === "forbidden";

export function Revoke({ person }: { person: Person }) {
  const db = useTidewatch();
  const [attempt, problem, busy] = useAttempt();
  const [reason, setReason] = useState<Reason>();
  const [cut, setCut] = useState<Cut>();
  const [refused, setRefused] = useState<Cut>(); // as it was first chosen
  const [effect, setEffect] = useState<Effect & { partial?: true }>();
  const [forbidden, setForbidden] = useState<string>(); // The replica's reason says from which phone to revoke.
  const [done, setDone] = useState<{ ticket?: Ticket; warning?: string; whyNoTicket?: string }>();
  // A revocation ends only the grants that this phone outranks, in the groups that it follows.
  const { roles: rolesLeft, mayHaveMore } = useRolesLeft(person.key, effect?.grants.filter((grant) => grant.status !== "live"));
  const mayWorkElsewhere = effect?.partial || mayHaveMore;
  const stillWorks = rolesLeft && `works as ${rolesLeft}. Ask someone who can end that to revoke it too.`;

  useEffect(() => {
    setEffect(undefined);
    setForbidden(undefined);
    let current = true;
    // A phone that has left out some of its groups may revoke only in the others.
    async function tryOut(cut: Cut) {
      try {
        return await db.dryRun({ revoke: { key: person.key, ...cut } });
      } catch (error) {
        if (!isForbidden(error)) throw error;
        return { ...await db.dryRun({ revoke: { key: person.key, ...cut, partial: true } }), partial: true as const };
      }
    }
    async function preview(cut: Cut) {
      try {
        const effect = await tryOut(cut);
        if (current) setEffect(effect);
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
        {done.warning && <p className="banner warn">Note: {done.warning}.</p>}
        {done.whyNoTicket && <p className="banner warn">No ticket could be made, so invite the new phone separately. The reason: {done.whyNoTicket}.</p>}
        {done.ticket && <TicketCode ticket={done.ticket} />}
      </>
    );
  }
  if (!reason) {
    // There is no default: keeping everything would keep a thief's work.
    const choose = (chosen: Reason) => {
      setReason(chosen);
      if (chosen !== "stolen") setCut({});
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
    const revocation = { key: person.key, ...cut, partial: effect?.partial };
    let whyNoTicket;
    try {
      if (reason !== "leaving") {
        const replaced = await db.replace({ ...revocation, seconds: 12 * 3600 });
        return setDone({ ticket: replaced.ticket ? replaced : undefined, warning: replaced.warning });
      }
    } catch (error) {
      // A ticket needs more than a revocation does: an address, an allowance, and the right to grant the same roles.
      // The lack of those must not spare a thief. A broken phone can wait, unless its roles lie in groups that are left out here.
      if (!(error instanceof TidewatchError) || error.maybeSaved) throw error;
      const goesOnWithout = reason === "stolen" || revocation.partial && error.code === "forbidden";
      if (!goesOnWithout) throw error;
      whyNoTicket = error.message;
    }
    const { warning } = await db.revoke(revocation);
    setDone({ warning, whyNoTicket });
  }
  function chooseAfresh(cut?: Cut) {
    setRefused(undefined);
    setCut(cut);
  }
  const lastHonest = refused?.keep_through as string | undefined;
  return (
    <>
      {reason === "stolen" && <ChooseCut person={person} undone={effect?.cancelled_ops ?? []} onChoose={chooseAfresh} />}
      {lastHonest && <ChooseUnordered key={lastHonest} person={person} lastHonest={lastHonest} onChoose={setCut} />}
      {refused && !lastHonest && <ChooseCancelled onChoose={setCut} />}
      {problem}
      {forbidden && <p className="banner bad" role="alert">This phone cannot do that: {forbidden}.</p>}
      {effect?.warning && <p className="banner warn">Note: {effect.warning}.</p>}
      {effect && (
        <p className={`banner ${effect.cancelled || stillWorks ? "warn" : "off"}`}>
          {effect.cancelled ? `${count(effect.cancelled, "change")} will be undone on every device` : "Nothing here will be undone"}
          {stillWorks ? `, but this phone still ${stillWorks}` : `, and nothing more from this phone will count${mayWorkElsewhere ? " in the groups that you follow" : ""}.`}
        </p>
      )}
      <button className="primary danger" disabled={!effect || busy} onClick={() => attempt(revoke)}>
        {effect?.partial ? "Revoke it in my groups only" : "Revoke this phone"}
      </button>
    </>
  );
}

const shown = 6;

/** A phone's latest changes, newest first. */
function useRecent(person: Person) {
  const db = useTidewatch(), { shelters } = useWorld();
  const [ops, setOps] = useState<string[]>([]);
  useEffect(() => {
    (async () => {
      const latest = [];
      for await (const { op, kind } of db.log({ author: person.key })) {
        if (kind !== "merge" && latest.push(op) === shown) break;
      }
      setOps(latest);
    })().catch(() => {}); // a time can still be chosen
  }, [person.key]);
  return (useExplained(ops) ?? []).map((op) => {
    const { what, where } = describe(op, shelters);
    return { op: op.op, what, note: [where, ago(op.received_ms)].filter(Boolean).join(" · ") };
  });
}

function ChooseCut({ person, undone, onChoose }: { person: Person; undone: string[]; onChoose(cut?: Cut): void }) {
  const recent = useRecent(person);
  // The form shows either a ticked choice or a time, and that is the cut which is sent.
  const [{ ticked, time = "" }, setShown] = useState<{ ticked?: string; time?: string }>({});
  function tick(id: string, cut: Cut) {
    setShown({ ticked: id });
    onChoose(cut);
  }
  function enter(time: string) {
    setShown({ time });
    onChoose(time ? { since: new Date(time) } : undefined);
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
      <label>Or undo all that came after<input type="datetime-local" value={time} onChange={(e) => enter(e.target.value)} /></label>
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
