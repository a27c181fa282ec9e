// Who decides each group's calls, how many are waiting, and the dialog that appoints others.

import { db, quote, records } from "./client.js";
import { caveat, type Child, dialog, empty, field, fill, form, grid, h, problem } from "./dom.js";
import { badge, count, joined, plural, value } from "./format.js";
import { keyLink } from "./history.js";
import { live, replica } from "./live.js";

interface Group {
  name: string;
  /** These are null until the first appointment. */
  decider: string | null;
  witness: string | null;
  appointer: string | null;
  /** Who has begun a handover, and has not finished it. */
  asker: string | null;
  /** How many superiors have made the latest appointment. With more than one, the group has halted. */
  rivals: number;
  /** How many of the decider and the witness no longer have the role. */
  unseated: number;
  /** How many calls have no answer, and how many of those have no decision either. */
  waiting: number;
  undecided: number;
}

type Answer = { turn: number | null; caller: string; name: string; args: string; state: string; reason: string | null };

const shownRows = 200;

/** The column that has the group, or undefined if the schema has no procedures. */
async function groupColumn(): Promise<string | undefined> {
  const { tables } = await db.catalog(), named = (name: string) => tables.find((table) => table.name === name);
  const [column] = named("terms")?.key ?? [];
  return column && named("witnessed") && named("handovers") ? quote(column) : undefined;
}

/** The roles that may decide or witness, and the founders, who need no role. */
async function whoMayServe() {
  const [{ roles, founders }, schema] = await Promise.all([db.catalog(), db.schema()]);
  const deciding = /POLICY witness ON witnessed .*?has_role\('((?:[^']|'')+)'/s.exec(schema)?.[1]?.replaceAll("''", "'") ?? "";
  const able = new Set([deciding]);
  for (const name of able) {
    for (const granter of roles.find((role) => role.name === name)?.granted_by ?? []) able.add(granter);
  }
  return { roles: JSON.stringify([...able]), founders: founders.keys.join() };
}

const lacksRole = (seat: string) => `coalesce(NOT instr(:founders, ${seat}) AND NOT EXISTS (SELECT 1 FROM tidewatch_grants
  WHERE key = ${seat} AND status = 'live' AND scope IN (n.name, '*') AND role IN (SELECT value FROM json_each(:roles))), 0)`;

const groupsSQL = (g: string) => `
  SELECT name, t.decider, t.witness, t.appointer, count(t.term) AS rivals,
    (SELECT min(asker) FROM handovers WHERE ${g} = n.name AND term >= t.term) AS asker,
    (SELECT count(*) FROM calls c WHERE c.${g} = n.name AND NOT EXISTS (SELECT 1 FROM decisions d WHERE (d.${g}, d.caller, d.id) = (c.${g}, c.caller, c.id))) AS undecided,
    (SELECT count(*) FROM answers WHERE ${g} = n.name AND state IN ('pending', 'undone')) AS waiting,
    ${lacksRole("t.decider")} + ${lacksRole("t.witness")} AS unseated
  FROM (SELECT ${g} AS name FROM terms UNION SELECT ${g} FROM calls) n
    LEFT JOIN terms t ON t.${g} = name AND t.term = (SELECT max(term) FROM terms WHERE ${g} = name)
  GROUP BY name ORDER BY waiting DESC, name LIMIT ${shownRows}`;

const answersSQL = (g: string) => `SELECT turn, caller, name, args, state, reason FROM answers WHERE ${g} = ? ORDER BY turn DESC NULLS FIRST LIMIT ${shownRows}`;

function appointForm(group?: Group) {
  const keyInput = (key?: string | null) => h("input", { required: true, value: key, list: "members", placeholder: "its key, or the first digits", spellcheck: "false" });
  const decider = keyInput(group?.decider), witness = keyInput(group?.witness), members = h("datalist", { id: "members" });
  const name = h("input", { value: group?.name, placeholder: "empty if one decider decides all rows", onchange: offerMembers });
  const force = h("input", { type: "checkbox" });
  async function offerMembers() {
    const sql = `SELECT key, name FROM tidewatch_grants WHERE status = 'live' AND scope = ? GROUP BY key ORDER BY name LIMIT ${shownRows}`;
    const found = await records<{ key: string; name: string | null }>(sql, [name.value.trim() || "*"]).catch(() => []); // A key can still be typed.
    fill(members, found.map((member) => h("option", { value: member.key }, member.name)));
  }
  async function submit() {
    const { term, revoked, warning } = await db.appoint({ group: name.value.trim(), decider: decider.value.trim(), witness: witness.value.trim(), force: force.checked }, { signal: sheet.signal });
    sheet.close();
    dialog(`Term ${term} has begun`, caveat(warning),
      revoked.length > 0 ? h("p", "The deciders' role there was taken from ", joined(revoked.map((key) => keyLink(key))), ".") : h("p", "Nobody was revoked."));
  }
  const sheet = dialog("Appoint a decider", form("form.stack", submit,
    field("Group", name), field("Decider", decider), field("Witness", witness), members,
    h("p.muted", "Choose two devices that stay on. A handover waits up to 10 seconds for the last term's devices."),
    h("fieldset", h("label", force, group?.decider
      ? "Go ahead without them, since they are lost, or cancel unsound decisions. Answers may change"
      : "Go ahead even if the first appointment is another device's to make. If it has made one, answers may change")),
    h("button.primary", "Appoint")));
  void offerMembers();
}

function showReplay(group: string) {
  const verdict = h("div", { "aria-live": "polite" }, h("p.muted", "Running each decision again…"));
  const { signal } = dialog("Replay", verdict);
  db.verifyDecisions(group, { signal }).then(
    ({ ok, decisions, undecided, problems }) => fill(verdict, ok
      ? h("p.notice.good", `${plural(decisions, "decision")} replayed, and none differs from its procedure, with ${plural(undecided, "call")} undecided.`)
      : problems.map((text) => h("p.notice.bad", text))),
    (error) => fill(verdict, problem(error)));
}

function standing({ name, decider, asker, rivals, unseated, undecided, waiting }: Group): Child {
  if (decider === null) return badge("nobody appointed", "bad");
  if (rivals > 1) return badge("appointed twice", "bad");
  if (asker !== null) return [badge("being handed over", "warn"), " by ", device(asker)];
  if (unseated > 0) return [badge("halted", "bad"), " since its decider or its witness has been revoked"];
  const alert = replica.status?.alerts.find((each) => each.kind === "halted_group" && each.message.includes(JSON.stringify(name)));
  if (alert) return [badge("halted", "bad"), ` This device ${alert.message}.`];
  const unwitnessed = waiting - undecided;
  return [undecided > 0 && badge(`${count(undecided)} undecided`, "warn"), unwitnessed > 0 && badge(`${count(unwitnessed)} unwitnessed`, "warn"), waiting === 0 && badge("all answered", "good")];
}

const drawGroups = (groups: Group[]) => groups.length === 0 ? empty("Nobody has been appointed, and no call has been made.") : grid(
  ["Group", "Calls", "Decider", "Witness", "Appointed by", ""].map((name) => h("th", name)),
  groups.map((g) => h("tr",
    h("td", h("a", { href: `#/decisions/${encodeURIComponent(g.name)}`, "data-key": `group ${g.name}` }, h("bdi", g.name))),
    h("td", standing(g)),
    [g.decider, g.witness, g.appointer].map((key) => h("td", key && device(key))),
    h("td.right.tools",
      h("button.link", { "data-key": `appoint ${g.name}`, onclick: () => appointForm(g) }, g.decider ? "Hand over" : "Appoint"), " ",
      h("button.link", { "data-key": `replay ${g.name}`, onclick: () => showReplay(g.name) }, "Replay")))));

/** A liar may have written anything in place of a key. */
const device = (key: string) => /^[0-9a-f]{64}$/.test(key) ? [keyLink(key), key === replica.status?.key && [" ", badge("this device")]] : value(key);

const tones: Record<string, string> = { confirmed: "good", pending: "warn", refused: "bad" };

const drawAnswers = (answers: Answer[]) => answers.length === 0 ? empty("No call has been made here.") : [
  grid([h("th.right", "Turn"), ["Caller", "Call", "Answer"].map((name) => h("th", name))], answers.map((a) => h("tr",
    h("td.right", a.turn !== null && value(a.turn)), h("td", device(a.caller)), h("td", h("strong", value(a.name)), " ", value(a.args)),
    h("td", badge(a.state, tones[a.state]), a.reason !== null && [" ", value(a.reason)])))),
  answers.length === shownRows && h("p.muted", `These are the latest ${shownRows}.`),
];

export function decisions(signal: AbortSignal, group: string) {
  async function load() {
    const column = await groupColumn();
    if (!column) return {};
    return group ? { answers: await records<Answer>(answersSQL(column), [group]) } : { groups: await records<Group>(groupsSQL(column), await whoMayServe()) };
  }
  return live(signal, load, ({ groups, answers }) => [
    h("div.toolbar",
      h("h1", group ? [h("a", { href: "#/decisions" }, "Decisions"), ": ", h("bdi", group)] : "Decisions"),
      groups && h("button.primary", { "data-key": "appoint", onclick: () => appointForm() }, "Appoint")),
    groups ? drawGroups(groups) : answers ? drawAnswers(answers) : empty("The schema has no procedures."),
  ]);
}
