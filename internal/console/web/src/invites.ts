// Tickets: issuing, listing and voiding them.

import { ask } from "./asking.js";
import { db } from "./client.js";
import { caveat, dialog, field, form, h, svg } from "./dom.js";
import { badge, time } from "./format.js";
import { drawGrant } from "./history.js";
import { type LiveElement, live } from "./live.js";
import type { Ticket } from "./tidewatch.js";

const changed = new EventTarget();

/** roleSelect offers the schema's roles, the lowest first. */
export function roleSelect() {
  const select = h("select", { required: true });
  db.catalog().then(({ roles }) => select.append(...roles.slice(1).reverse().map((r) => h("option", { value: r.name }, r.name))));
  return select;
}

function drawCode(rows: string[]) {
  const path = rows.flatMap((row, y) => [...row].map((cell, x) => cell === "1" ? `M${x} ${y}h1v1h-1z` : "")).join("");
  return svg("svg.qr", { viewBox: `0 0 ${rows.length} ${rows.length}`, role: "img", "aria-label": "The ticket, as a QR code" }, svg("path", { d: path }));
}

/** showTicket takes an answer that was asked for with "qr". It is the only time that the ticket can be seen. */
export function showTicket({ ticket, qr, expires, warning }: Ticket & { warning?: string }) {
  changed.dispatchEvent(new Event("change"));
  dialog("The ticket", h("div.stack",
    caveat(warning),
    qr && drawCode(qr),
    h("p", "On the new device, scan this or run the command, before ", time(Date.parse(expires)), ". This device must be serving then."),
    h("code.card.padded", `tidewatch join ${ticket}`)));
}

export function inviteForm() {
  const role = roleSelect(), scope = h("input", { required: true, placeholder: "a group, or * for all" });
  const name = h("input", { placeholder: "or let each device choose" }), label = h("input", { placeholder: "for your own list" });
  const uses = h("input", { type: "number", min: 1, max: 1000, value: 1, required: true });
  const life = h("select", Object.entries({ "An hour": 1, "A day": 24, "A week": 168 }).map(([text, hours]) => h("option", { value: hours * 3600 }, text)));
  const submit = async () => {
    const ticket = await db.invite({
      role: role.value, scope: scope.value.trim(), name: name.value.trim(), label: label.value.trim(),
      uses: Number(uses.value), seconds: Number(life.value), qr: true,
    });
    close();
    showTicket(ticket);
  };
  const { close } = dialog("Invite", form("form.stack", submit,
    field("Role", role), field("Scope", scope), field("Name", name), field("Label", label),
    field("Devices", uses), field("Good for", life), h("button.primary", "Make a ticket")));
}

/** tickets lists those that are still open, and the latest others. */
export function tickets(signal: AbortSignal) {
  const withdraw = (id: string) =>
    ask("Void this ticket?", "It will let no more devices in. Those that have joined stay.", "Void it", () => db.voidTicket(id).then(list.reload));
  const load = async () => (await db.tickets()).filter((t, i) => t.status === "open" || i < 5);
  const list: LiveElement = live(signal, load, (all) => all.length > 0 && [
    h("h2", "This device's tickets"),
    h("ul.card.list", all.map((t) => h("li.entry",
      h("span.line.grow", h("bdi", t.label || t.name), h("span", drawGrant(t)), h("span.muted", `${t.joined.length} of ${t.uses} used`),
        t.status === "open" ? h("span.muted", "until ", time(Date.parse(t.expires))) : badge(t.status)),
      t.status === "open" && h("button.link.danger", { "data-key": `void ${t.id}`, onclick: () => withdraw(t.id) }, "Void")))),
  ]);
  changed.addEventListener("change", list.reload, { signal });
  return list;
}
