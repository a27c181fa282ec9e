// Dealing with a phone that is stolen, lost or leaving.

import { useEffect, useState } from "react";
import type { Cut, Effect, Ticket } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { ago, count, nameOf, type Person, useWorld } from "./data";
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

export function Revoke({ person }: { person: Person }) {
  const db = useTidewatch();
  const [attempt, problem, busy] = useAttempt();
  const [reason, setReason] = useState<Reason>();
  const [cut, setCut] = useState<Cut>();
  const [effect, setEffect] = useState<Effect>();
  const [done, setDone] = useState<{ ticket?: Ticket }>();

  useEffect(() => {
    setEffect(undefined);
    let current = true;
    if (cut) void attempt(() => db.dryRun({ revoke: { key: person.key, ...cut } }).then((effect) => current && setEffect(effect)));
    return () => void (current = false);
  }, [cut]);

  if (done) {
    return (
      <>
        <p className="banner good">
          The old phone is shut out{effect?.cancelled ? `, and ${count(effect.cancelled, "change")} undone` : ""}.
          {done.ticket && ` The phone that scans this takes over as ${nameOf(person)}, with their tasks.`}
        </p>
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
    const revocation = { key: person.key, ...cut };
    if (reason !== "leaving") return setDone({ ticket: await db.replace({ ...revocation, seconds: 12 * 3600 }) });
    await db.revoke(revocation);
    setDone({});
  }
  return (
    <>
      {reason === "stolen" && <ChooseCut person={person} undone={effect?.cancelled_ops ?? []} onChoose={setCut} />}
      {problem}
      {effect && (
        <p className={`banner ${effect.cancelled ? "warn" : "off"}`}>
          {effect.cancelled ? `${count(effect.cancelled, "change")} will be undone on every device` : "Nothing here will be undone"},
          and nothing more from this phone will count.
        </p>
      )}
      <button className="primary danger" disabled={!effect || busy} onClick={() => attempt(revoke)}>Revoke this phone</button>
    </>
  );
}

const shown = 6;

function ChooseCut({ person, undone, onChoose }: { person: Person; undone: string[]; onChoose(cut: Cut): void }) {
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
  const recent = useExplained(ops) ?? [];
  const choice = (label: string, cut: () => Cut, note?: string, struck?: boolean) => (
    <label className="row">
      <input type="radio" name="cut" aria-label={label} onChange={() => onChoose(cut())} />
      <span className="grow">{struck ? <s>{label}</s> : label}{note && <small>{note}</small>}</span>
    </label>
  );
  return (
    <>
      <h3>Pick the last change that was really theirs</h3>
      <ul className="list">
        {recent.map((op) => {
          const { what, where } = describe(op, shelters), note = [where, ago(op.received_ms)].filter(Boolean).join(" · ");
          return <li key={op.op}>{choice(what, () => ({ keep_through: op.op }), note, undone.includes(op.op))}</li>;
        })}
        <li>{choice("None: undo everything", () => ({ keep_none: true }))}</li>
      </ul>
      <label>Or undo all that came after<input type="datetime-local" onChange={(e) => e.target.value && onChoose({ since: new Date(e.target.value) })} /></label>
    </>
  );
}
