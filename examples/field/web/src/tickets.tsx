// Inviting people, and the invitations that are still open.

import { useEffect, useState } from "react";
import type { IssuedTicket, Ticket } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";
import { encode } from "uqr";

import { rolesBelow, useWorld } from "./data";
import { useLink, useOwnReplica } from "./own";
import { Confirm, Form, Sheet, useAttempt } from "./parts";

/** The tickets that this page has shown, by their ids. They are secrets, so they are kept only in memory. */
const shown = new Map<string, Ticket>();

/** Says why no new phone could reach this one, or gives undefined if one could. */
export function useWhyNoInvitations(): string | undefined {
  const { status } = useWorld();
  if (useOwnReplica()) return "A new phone cannot call a browser. Invite people from a laptop.";
  if (status.paused) return "You are working offline, so a new phone could not reach yours. Go back online first.";
  return status.addrs.length === 0 ? "A new phone has no way to call this one. Invite people from another device." : undefined;
}

export function InviteSheet({ onClose }: { onClose(): void }) {
  const db = useTidewatch(), { me } = useWorld(), whyNot = useWhyNoInvitations();
  const [ticket, setTicket] = useState<Ticket>();
  const [uses, setUses] = useState(1);
  const invite = async ({ name, role }: Record<string, string>) =>
    setTicket(await db.invite({ role: role!, scope: me.org, uses, seconds: 12 * 3600, ...uses > 1 ? { label: name } : { name } }));
  return (
    <Sheet title="Invite" onClose={onClose}>
      {ticket ? <TicketCode ticket={ticket} /> : whyNot ? <p className="banner warn">{whyNot}</p> : (
        <Form action="Show the code" onSubmit={invite}>
          <div className="pair">
            <label>As<select name="role" defaultValue="volunteer">{rolesBelow(me.role).map((role) => <option key={role}>{role}</option>)}</select></label>
            <label>Phones<input type="number" min={1} max={1000} required defaultValue={1} onChange={(e) => setUses(Number(e.target.value))} /></label>
          </div>
          <label>{uses > 1 ? "What it is for" : "Their name"}<input name="name" required maxLength={60} /></label>
        </Form>
      )}
    </Sheet>
  );
}

export function TicketCode({ ticket }: { ticket: Ticket }) {
  useEffect(() => void shown.set(ticket.id, ticket), [ticket]);
  const link = useLink(ticket.ticket);
  const { size, data } = encode(link ?? ticket.ticket.toUpperCase(), { border: 3 }); // capitals make a smaller code
  const path = data.flatMap((row, y) => row.map((dark, x) => dark ? `M${x} ${y}h1v1h-1z` : "")).join("");
  const until = new Date(ticket.expires).toLocaleTimeString([], { hour: "2-digit", minute: "2-digit" });
  return (
    <>
      <svg className="code" viewBox={`0 0 ${size} ${size}`} role="img" aria-label="The ticket, as a QR code"><path d={path} /></svg>
      <p className="quiet centred">Scan this with the new phone before {until}, while yours is online.</p>
      <input readOnly aria-label="The ticket, as text" value={link ?? ticket.ticket} onFocus={(e) => e.target.select()} />
    </>
  );
}

export function Tickets({ refresh }: { refresh: string }) {
  const db = useTidewatch();
  const [attempt, problem] = useAttempt();
  const [open, setOpen] = useState<IssuedTicket[]>([]);
  const [showing, setShowing] = useState<IssuedTicket>();
  const load = async () => setOpen((await db.tickets()).filter((ticket) => ticket.status === "open"));
  useEffect(() => void attempt(load), [refresh]);
  return (
    <>
      {open.length > 0 && <h3>Open invitations</h3>}
      {problem}
      <ul className="list">
        {open.map((ticket) => (
          <li className="row" key={ticket.id}>
            <span className="grow"><b>{ticket.name || ticket.label}</b><small>{ticket.role} · {ticket.joined.length} of {ticket.uses} used</small></span>
            {shown.has(ticket.id) && <button className="small" onClick={() => setShowing(ticket)}>Show</button>}
            <Confirm className="small" question="Withdraw this invitation?" action="Withdraw it" onConfirm={() => db.voidTicket(ticket.id).then(load)}
              warning={`The code for “${ticket.name || ticket.label}” will stop working. Those who have joined stay.`}>
              Withdraw
            </Confirm>
          </li>
        ))}
      </ul>
      {showing && <Sheet title={showing.name || showing.label} onClose={() => setShowing(undefined)}><TicketCode ticket={shown.get(showing.id)!} /></Sheet>}
    </>
  );
}
