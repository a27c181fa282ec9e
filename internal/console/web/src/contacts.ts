// Who is out of touch: each group, and each group's members, the worst first.

import { db, records } from "./client.js";
import { type Child, empty, field, fill, grid, h, painter, problem } from "./dom.js";
import { badge, count, joined, plural, time } from "./format.js";
import { keyLink } from "./history.js";
import type { AskedHub } from "./tidewatch.js";

type Group = { scope: string; members: number; out: number; never: number; unsent: number; behind: number };

type Member = {
  key: string;
  last_contact: number | null;
  seen_by: string | null;
  build: string | null;
  behind: number | null;
  unsent: number | null;
  last_write: number | null;
};

const minute = 60_000;
const silences: [name: string, ms: number][] = [["5 minutes", 5 * minute], ["an hour", 60 * minute], ["a day", 1440 * minute], ["3 days", 4320 * minute]];
const refreshMs = 20_000;
const shownRows = 1000;
/** A member that keeps up still has a few operations on their way. */
const farBehind = 100;

/** The choice outlasts a visit to one group. */
let silenceMs = 60 * minute;

// The replica's clock is the one that dates the contacts.
const outOfTouch = "coalesce(last_contact, 0) < unixepoch('subsec') * 1000 - ?1";

const groupsSQL = `SELECT scope, count(*) AS members, sum(${outOfTouch}) AS out, sum(last_contact IS NULL) AS never,
    sum(unsent > 0 AND ${outOfTouch} IS true) AS unsent, sum(last_contact NOTNULL AND coalesce(behind >= ${farBehind}, true)) AS behind
  FROM (SELECT DISTINCT scope, key FROM tidewatch_grants WHERE status = 'live') LEFT JOIN tidewatch_contacts USING (key)
  GROUP BY scope ORDER BY 1.0 * out / members DESC, out DESC, behind DESC, scope LIMIT ${shownRows + 1}`;

const membersSQL = `SELECT key, last_contact, seen_by, build, behind, unsent, last_write, ${outOfTouch} AS out
  FROM (SELECT DISTINCT key FROM tidewatch_grants WHERE status = 'live' AND scope = ?2) LEFT JOIN tidewatch_contacts USING (key)
  ORDER BY out DESC, iif(out, last_contact, 0), behind NOTNULL, behind DESC, key LIMIT ${shownRows + 1}`;

const heading = (name: string, isNumber = false) => h("th", { class: isNumber && "right" }, name);
const figure = (n: number | null, tone?: "bad" | "warn") => h("td.right", n !== null && (n > 0 && tone ? badge(count(n), tone) : count(n)));

function limited<Row>(rows: Row[], headings: Child[], draw: (row: Row) => Child): Child {
  if (rows.length === 0) return empty("Nobody holds a grant here.");
  return [grid(headings, rows.slice(0, shownRows).map((row) => h("tr", draw(row)))), rows.length > shownRows && h("p.muted", `These are the worst ${count(shownRows)}.`)];
}

const drawGroups = (groups: Group[]) => limited(groups,
  [heading("Group"), ...["Members", "Out of touch", "Never heard from", "Left with unsent work", "Far behind"].map((name) => heading(name, true))],
  (g) => [
    h("td", h("a", { href: `#/contacts/${encodeURIComponent(g.scope)}`, "data-key": `group ${g.scope}` }, h("bdi", g.scope))),
    figure(g.members), figure(g.out, "bad"), figure(g.never), figure(g.unsent ?? 0, "bad"), figure(g.behind, "warn"),
  ]);

const drawMembers = (members: (Member & { out: number })[]) => limited(members,
  [heading("Device"), heading("Last contact"), heading("Behind", true), heading("Unsent", true), heading("Last write"), heading("Build"), heading("According to")],
  (m) => [
    h("td", keyLink(m.key)),
    h("td", m.last_contact === null ? badge("never", "bad") : [time(m.last_contact), " ", m.out > 0 && badge("out of touch", "bad")]),
    m.last_contact !== null && m.behind === null ? h("td.right", badge("not syncing", "warn")) : figure(m.behind, (m.behind ?? 0) >= farBehind ? "warn" : undefined),
    figure(m.unsent, m.out ? "bad" : undefined),
    h("td", m.last_write === null ? "never" : time(m.last_write)),
    h("td", h("bdi", m.build)),
    h("td", m.seen_by ? keyLink(m.seen_by) : m.last_contact !== null && "this device"),
  ]);

function drawHubs(hubs: AskedHub[]): Child {
  const silent = hubs.filter((hub) => hub.failure);
  if (hubs.length === 0) return h("p.notice.warn", "No other hub was asked, so a member may have been in touch with others since. Only a hub that is serving can ask.");
  if (silent.length === 0) return h("p.muted", `This includes the word of ${plural(hubs.length, "other hub")}.`);
  return h("p.notice.warn", `${count(silent.length)} of ${plural(hubs.length, "other hub")} did not answer, so their members may seem out of touch: `,
    joined(silent.map((hub) => h("span", { title: hub.failure }, keyLink(hub.key)))));
}

export function contacts(signal: AbortSignal, scope: string) {
  const hubs = h("div", h("p.muted", "Asking the other hubs…")), failure = h("div"), list = h("div", h("p.empty.loading", "Loading…"));
  const paint = painter<unknown[]>(list, (rows) => scope ? drawMembers(rows as (Member & { out: number })[]) : drawGroups(rows as Group[]));
  let latest = 0;

  async function load() {
    const turn = ++latest;
    const rows = await (scope ? records(membersSQL, [silenceMs, scope]) : records(groupsSQL, [silenceMs]));
    if (turn === latest) paint(rows);
  }

  async function gather() {
    fill(hubs, drawHubs(await db.gatherContacts()));
    await load();
  }

  const report = (work: Promise<void>) => work.then(() => fill(failure), (error) => fill(failure, problem(error)));

  // Contacts change without any operation, so this page goes by the clock.
  async function refresh() {
    if (signal.aborted) return;
    if (!document.hidden) await report(gather());
    setTimeout(refresh, document.hidden ? 1000 : refreshMs);
  }
  report(load());
  refresh();

  function choose(event: Event) {
    silenceMs = Number((event.target as HTMLSelectElement).value);
    report(load());
  }
  const choice = h("select", { onchange: choose }, silences.map(([name, ms]) => h("option", { value: ms, selected: ms === silenceMs }, name)));
  return [
    h("div.toolbar", h("h1", scope ? [h("a", { href: "#/contacts" }, "Contacts"), ": ", h("bdi", scope)] : "Contacts"), field("Out of touch after", choice)),
    hubs, failure, list,
  ];
}
