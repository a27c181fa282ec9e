// The console's frame: signing in, the sections, and the replica's state.

import { activity } from "./activity.js";
import { othersAlerts, ownAlerts } from "./alerts.js";
import { codeOf, db, messageOf, setToken, takeSecret, token } from "./client.js";
import { recordHistory } from "./charts.js";
import { conflicts } from "./conflicts.js";
import { contacts } from "./contacts.js";
import { decisions } from "./decisions.js";
import { byID, type Child, field, fill, form, h, painter, problem } from "./dom.js";
import { badge, count, duration, plural, stateTag } from "./format.js";
import { grants } from "./grants.js";
import { onPoll, pollStatus, replica } from "./live.js";
import { peers } from "./peers.js";
import { schema } from "./schema.js";
import { sqlBox } from "./sql.js";
import { tables } from "./tables.js";
import { redeem, type Status } from "./tidewatch.js";

// A view takes a signal that aborts when it is left, and the rest of the address.
const sections: { path: string; title: string; view(signal: AbortSignal, argument: string): Child }[] = [
  { path: "tables", title: "Tables", view: tables },
  { path: "sql", title: "SQL", view: sqlBox },
  { path: "schema", title: "Schema", view: schema },
  { path: "activity", title: "Activity", view: activity },
  { path: "conflicts", title: "Conflicts", view: conflicts },
  { path: "decisions", title: "Decisions", view: decisions },
  { path: "grants", title: "Grants", view: grants },
  { path: "contacts", title: "Contacts", view: contacts },
  { path: "peers", title: "Peers", view: peers },
];

const nav = byID("nav"), summary = byID("summary"), notices = byID("notices"), view = byID("view");

let visit = new AbortController();

function leave() {
  visit.abort();
  visit = new AbortController();
  for (const open of document.querySelectorAll("dialog")) open.close();
}

function route() {
  leave();
  const [, path, argument = ""] = location.hash.split("/");
  const current = sections.find((s) => s.path === path) ?? sections[0]!;
  document.title = `${current.title} · Tidewatch`;
  fill(nav, sections.map((s) =>
    h("a", { href: `#/${s.path}`, "data-key": s.path, "aria-current": s === current && "page" }, s.title)));
  fill(view, current.view(visit.signal, decodeURIComponent(argument)));
}

function condition(status: Status, error: unknown) {
  if (error) return badge(codeOf(error) === "catching_up" ? "repairing" : "no answer", "bad");
  if (status.upgrade_needed) return badge("out of date", "bad");
  if (!status.ready || status.behind >= farBehind) return badge("catching up", "warn");
  if (status.limited_by) return badge("behind", "warn");
  if (!status.peers.length) return badge("no peers", "warn");
  return status.synced ? badge(plural(status.peers.length, "peer"), "good") : badge("not synced", "warn");
}

function drawSummary() {
  const { status } = replica;
  return status && [
    h("span.wide", h("span.label", "operations"), count(status.position)),
    h("span", h("span.label", "state"), stateTag(status.state_hash, 8)),
    condition(status, replica.error),
  ];
}

// A busy network always has some operations in flight, which is not worth a notice.
const farBehind = 2000;
const namedGroups = 5;

function progress({ position, behind, seconds_left: left, reason }: Status) {
  return h("div.notice.warn",
    behind ? `Catching up: about ${plural(behind, "operation")} to go` : `Not ready: ${reason}`,
    left !== undefined && left > 0 && `, ${duration(left)} left`,
    h("progress", { "aria-label": "Catching up", max: position + behind, value: behind ? position : null }));
}

const overload = ({ limited_by: limit, lag_ms: lag = 0 }: Status) =>
  h("p.notice.warn", `This device is not keeping up: its ${limit} is the limit.`, lag > 0 && ` Other devices' changes show about ${duration(lag / 1000)} late.`);

/** followed names the groups in a status, up to a few, and counts those that are not synced. */
function followed({ partitions = [] }: Status) {
  const groups = partitions.filter((p) => p.group !== null);
  const names = groups.length > namedGroups ? plural(groups.length, "group") : groups.map((p) => p.group).join(", ");
  return { names, unsynced: groups.filter((p) => !p.synced).length };
}

function groupsNotice(status: Status) {
  const { names, unsynced } = followed(status);
  return h(unsynced ? "p.notice.warn" : "p.notice",
    "This device holds the shared tables", names ? [", and the rows of ", h("bdi", names)] : ", and no group's rows", ". ",
    unsynced > 0 && `${plural(unsynced, "group")} may be out of date. `,
    h("a", { href: "#/peers" }, "See each group"));
}

function drawNotices() {
  const { status, error } = replica;
  if (error) return h("p.notice.bad", messageOf(error), " What is shown may be out of date.");
  const others = status ? othersAlerts(status).length : 0;
  return status && [
    ownAlerts(status),
    others > 0 && h("p.notice.warn", h("a", { href: "#/grants" }, `${plural(others, "alert")} about other devices`)),
    (!status.ready || status.behind >= farBehind) && progress(status),
    status.limited_by && overload(status),
    status.partitions && groupsNotice(status),
    status.ready && !status.synced && !status.upgrade_needed && h("p.notice.warn", "This device is not in sync with any peer, so this may be out of date."),
  ];
}

/** signIn asks for the token, and returns once it has one that works. */
function signIn(error?: unknown) {
  leave();
  for (const part of [nav, summary, notices]) fill(part);
  const input = h("input", { type: "password", autocomplete: "off", required: true });
  return new Promise<void>((resolve) => {
    const submit = async () => {
      setToken(input.value.trim());
      await db.status().catch((error) => {
        throw codeOf(error) === "unauthorized" ? new Error("That is not this replica's token.") : error;
      });
      resolve();
    };
    fill(view, form("form.card.signin", submit,
      h("h1", "Sign in"),
      error !== undefined && problem(error),
      h("p", "Run ", h("code", "tidewatch console"), " on this device, or paste what is in the file ", h("code", "api-token"), " in the replica's folder."),
      field("Token", input),
      h("button.primary", "Sign in")));
  });
}

/** followLink trades the login code in the address for the token, and returns the error if it cannot. */
async function followLink(): Promise<unknown> {
  const code = takeSecret("code");
  try {
    if (code) setToken(await redeem(location.origin, code));
  } catch (error) {
    return error;
  }
}

async function showUntilSignedOut() {
  const signedIn = new AbortController();
  const paintSummary = painter<unknown>(summary, drawSummary), paintNotices = painter<unknown>(notices, drawNotices);
  replica.error = undefined;
  onPoll(signedIn.signal, () => {
    const { status: s, error } = replica;
    paintSummary([s?.position, s?.state_hash, s && condition(s, error).textContent]);
    paintNotices([
      error && messageOf(error), s?.ready, s?.synced, s?.reason, s?.alerts, (!s?.ready || s.behind >= farBehind) && s?.behind,
      s?.limited_by, s?.limited_by && duration((s.lag_ms ?? 0) / 1000), s?.partitions && followed(s),
    ]);
  });
  recordHistory(signedIn.signal);
  addEventListener("hashchange", route, { signal: signedIn.signal });
  route();
  await pollStatus();
  signedIn.abort();
  setToken("");
}

// A new link pasted into this tab changes only the fragment.
addEventListener("hashchange", () => location.hash.startsWith("#code=") && location.reload());

for (let error = await followLink(); ; error = undefined) {
  if (!token()) await signIn(error);
  await showUntilSignedOut();
}
