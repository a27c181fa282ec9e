// A coordinator's people: finding them, naming them and topping them up.

import { ChevronRight, QrCode } from "lucide-react";
import { useEffect, useState } from "react";
import { type Alert, type NamedRole, TidewatchError } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { count, Empty, nameOf, outranks, peopleSql, type Person, useRolesLeft, useRows, useWorld } from "./data";
import { Avatar, Form, Meter, Sheet, useAttempt } from "./parts";
import { Revoke } from "./revoke";
import { InviteSheet, Tickets } from "./tickets";

const alertLabels: Partial<Record<Alert["kind"], string>> = {
  still_member: "Revoke again", suspended: "On hold", forked: "Copied", disputed_cut: "Check what was undone", low_allowance: "Needs a top-up", unaccepted_grant: "New role", heavy_writer: "Writing a lot", older_peer: "Needs an update", carrier: "Suspicious",
};

export function People() {
  const { me, status } = useWorld();
  const alertOf = (p: Person) => status.alerts.find((alert) => alert.key === p.key);
  const [search, setSearch] = useState("");
  const [picked, setPicked] = useState<Person>();
  const [inviting, setInviting] = useState(false);
  const everyone = useRows<Person>(peopleSql("scope = ? AND role <> 'decider'"), [me.org]);
  const found = everyone.filter((p) => nameOf(p).toLowerCase().includes(search.trim().toLowerCase()));
  const open = everyone.find((p) => p.key === picked?.key && p.role === picked.role);
  const namesakes = (person: Person) => everyone.filter((p) => p.live && p.name && p.name === person.name && p.key !== person.key).length;
  return (
    <section className="page">
      <h3>{count(everyone.filter((p) => p.live).length, "device")} <button className="primary small" onClick={() => setInviting(true)}><QrCode />Invite</button></h3>
      <input type="search" aria-label="Find by name" placeholder="Find by name" value={search} onChange={(e) => setSearch(e.target.value)} />
      <ul className="list">
        {found.toSorted((a, b) => Number(Boolean(alertOf(b))) - Number(Boolean(alertOf(a)))).map((p) => (
          <li key={p.key + p.role}>
            <button className={`row ${p.live ? "" : "gone"}`} aria-label={nameOf(p)} onClick={() => setPicked(p)}>
              <Avatar name={nameOf(p)} id={p.key} />
              <span className="grow"><b>{nameOf(p)}</b><small>{p.role} · {p.key.slice(0, 8)}</small></span>
              {!p.live && <span className="chip off">Revoked</span>}
              {p.live === 1 && namesakes(p) > 0 && <span className="chip bad">Same name</span>}
              {alertOf(p) && <span className="chip warn">{alertLabels[alertOf(p)!.kind]}</span>}
              <ChevronRight />
            </button>
          </li>
        ))}
      </ul>
      {found.length === 0 && <Empty>Nobody has that name.</Empty>}
      <Tickets refresh={`${inviting} ${open?.key} ${everyone.length}`} />
      {open && <PersonSheet person={open} alert={alertOf(open)} namesakes={namesakes(open)} onClose={() => setPicked(undefined)} />}
      {inviting && <InviteSheet onClose={() => setInviting(false)} />}
    </section>
  );
}

function PersonSheet({ person: p, alert, namesakes, onClose }: { person: Person; alert?: Alert; namesakes: number; onClose(): void }) {
  const db = useTidewatch(), { me } = useWorld();
  const [attempt, problem, busy] = useAttempt();
  const [step, setStep] = useState<"rename" | "revoke" | "move">();
  const [warning, setWarning] = useState<string>(); // of the last top-up
  const [namedBy, setNamedBy] = useState<string>();
  useEffect(() => {
    if (p.name) db.named(p.name).then((all) => setNamedBy(all.find((n) => n.key === p.key)?.named_by), () => {});
  }, [p.key, p.name]);
  const [namer] = useRows<Person>(peopleSql("key = ?"), [namedBy ?? ""]);
  // Spending is not a row, so the list's live query may not have noticed it. This one is fresh.
  const left = useRows<Person>(peopleSql("key = ? AND role = ?"), [p.key, p.role])[0]?.left ?? null;
  // A name is only a claim, so the sheet always says whose.
  const source = namedBy && ` · named by ${namedBy === me.key ? "you" : nameOf(namer ?? { key: namedBy })}`;
  const [mustNameRole, setMustNameRole] = useState(false);
  const topUp = (named?: NamedRole) => attempt(() => db.topUp(p.key, named).then((saved) => setWarning(saved.warning), (error) => {
    setMustNameRole(error instanceof TidewatchError && error.code === "constraint");
    throw error;
  }));
  const mayManage = p.live === 1 && outranks(me.role, p.role);
  return (
    <Sheet title={nameOf(p)} note={<>{p.role} · {p.key.slice(0, 8)}{source}</>} onClose={onClose}>
      {namesakes > 0 && <p className="banner bad">Another device has this name. Check the key with its owner.</p>}
      {!step && alert && <p className="banner warn">This phone {alert.message}.</p>}
      {step === "revoke" && <Revoke person={p} />}
      {step === "move" && <Revoke person={p} move sinceMs={alert?.since_ms} />}
      {step === "rename" && (
        <Form action="Save name" onSubmit={({ name }) => db.rename(p.key, name!).then(() => setStep(undefined))}>
          <label>Name<input name="name" defaultValue={p.name ?? ""} required maxLength={60} /></label>
        </Form>
      )}
      {!step && !p.live && <Revoked person={p} />}
      {!step && !p.live && outranks(me.role, p.role) && <Reconsider person={p} onMove={() => setStep("move")} />}
      {!step && left !== null && <><h3>Allowance left</h3><Meter share={left} tone={left < 0.5 ? "warn" : "good"} label="Allowance left" /></>}
      {problem}
      {!step && warning && <p className="banner warn">Note: {warning}.</p>}
      {!step && mayManage && (
        <>
          <div className="buttons">
            {left !== null && <button disabled={busy} onClick={() => topUp()}>Top up</button>}
            {mustNameRole && <button disabled={busy} onClick={() => topUp({ role: p.role, scope: p.scope })}>Renew as {p.role}</button>}
            <button onClick={() => setStep("rename")}>Correct the name</button>
          </div>
          <button className="danger" onClick={() => setStep("revoke")}>Stolen, lost or leaving</button>
        </>
      )}
    </Sheet>
  );
}

function Revoked({ person }: { person: Person }) {
  const { roles, mayHaveMore } = useRolesLeft(person.key);
  if (roles) return <p className="banner warn">This role has ended, but the device still works as {roles}.</p>;
  return <p className="banner off">This device can no longer read or write{mayHaveMore && " in the groups that you follow"}.</p>;
}

/** Offers to move the cut of a revoked phone, or to withdraw its revocations. */
function Reconsider({ person, onMove }: { person: Person; onMove(): void }) {
  const db = useTidewatch();
  const [attempt, problem, busy] = useAttempt();
  const [isAsking, setAsking] = useState(false);
  const standing = useRows<{ op: string }>("SELECT DISTINCT op FROM tidewatch_revocations WHERE key = ? AND scope = ? AND status = 'live'", [person.key, person.scope]);
  async function withdraw() {
    for (const { op } of standing) await db.withdraw(op);
  }
  if (!isAsking) {
    return (
      <div className="buttons">
        <button onClick={onMove}>Change what was undone</button>
        <button onClick={() => setAsking(true)}>It was a mistake</button>
      </div>
    );
  }
  return (
    <>
      <p className="banner warn">Whoever has this phone can then read and write again, and all that was undone comes back.</p>
      {problem}
      <button className="danger" disabled={busy || standing.length === 0} onClick={() => attempt(withdraw)}>Let this phone back in</button>
    </>
  );
}
