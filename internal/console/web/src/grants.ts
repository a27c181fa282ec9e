// The grant tree. It asks only for the branches that are open, a page of each,
// so its size on the page does not depend on how many grants there are.

import { alerts, topUpButton, writers } from "./alerts.js";
import { db, records } from "./client.js";
import { type Child, dialog, empty, field, form, h, searchBox } from "./dom.js";
import { badge, bytes, count, plural, tag, time } from "./format.js";
import { drawGrant, keyLink, opLink } from "./history.js";
import { inviteForm, roleSelect, tickets } from "./invites.js";
import { type LiveElement, live, replica } from "./live.js";
import { forgetNames } from "./names.js";
import { revoke, withdraw } from "./revoke.js";
import type { Grant, Params } from "./tidewatch.js";
import { writer } from "./writer.js";

const pageGrants = 50;

/** A row of branchSQL, and its place in the tree. */
interface GrantNode {
  id: string;
  key: string;
  name: string | null;
  role: string;
  scope: string;
  granted_by: string;
  status: string;
  /** It is 0 if there is no limit. */
  allowance: number;
  spent: number;
  /** How many grants its branch has, and how many its key has made. */
  total: number;
  made: number;
  path: string;
  branch?: Branch;
}

type Branch = { path: string; grants: GrantNode[] };

type Revocation = { op: string; key: string; revoked_by: string; time: number | bigint; status: string };

// The page is cut first, so that one more pass counts what its keys have granted.
const branchSQL = (where: string) => `
  WITH page AS MATERIALIZED (
    SELECT *, count(*) OVER () AS total FROM tidewatch_grants WHERE ${where} ORDER BY scope, role, key, id LIMIT :most),
  made AS (
    SELECT granted_by AS key, count(*) AS made FROM tidewatch_grants WHERE granted_by IN (SELECT key FROM page) GROUP BY 1)
  SELECT id, op, key, name, role, scope, granted_by, status, coalesce(allowance, 0) AS allowance, spent, total, coalesce(made, 0) AS made
  FROM page LEFT JOIN made USING (key) ORDER BY scope, role, key, id`;

// What several founders sign has a one-time key as its author, which holds no grant.
const roots = "instr(:founders, granted_by) OR granted_by NOT IN (SELECT key FROM tidewatch_grants)";
const children = "granted_by = :key";
// A name goes with a grant, and an appointment's grants have none. So a name finds all the grants of its device.
const matches = `substr(key, 1, length(:text)) = lower(:text) OR instr(lower(concat_ws(' ', name, role, scope, status)), lower(:text))
  OR key IN (SELECT key FROM tidewatch_grants WHERE instr(lower(name), lower(:text)))`;

function grantForm() {
  const key = h("input", { required: true, pattern: "\\s*[0-9a-f]{64}\\s*", title: "64 hex digits, from tidewatch id", spellcheck: "false" });
  const role = roleSelect(), scope = h("input", { required: true, placeholder: "a group, or * for all" }), name = h("input");
  const grant = writer((grant: Grant, options) => db.grant(grant, options));
  const submit = async () => {
    await grant({ key: key.value.trim(), role: role.value, scope: scope.value.trim(), name: name.value.trim() });
    close();
  };
  const { close } = dialog("Grant a role",
    form("form.stack", submit, field("The device's key", key), field("Role", role), field("Scope", scope), field("Name", name), h("button.primary", "Grant")));
}

function renameForm(grant: GrantNode) {
  const name = h("input", { required: true, value: grant.name });
  const rename = writer((name: string, options) => db.rename(grant.key, name, options));
  const submit = async () => {
    await rename(name.value.trim());
    forgetNames();
    close();
  };
  const { close } = dialog("Name a device", form("form.stack", submit, h("p", tag(grant.key, 64)), field("Name", name), h("button.primary", "Save")));
}

function tree(signal: AbortSignal, view: { search: string }, failure: HTMLElement) {
  const open = new Map([["", pageGrants]]); // by path of grant ids, how many to show beneath
  let founders: string[] | undefined;

  async function loadBranch(path: string, where: string, params: Params): Promise<Branch> {
    const grants = await records<GrantNode>(branchSQL(where), { ...params, most: open.get(path) ?? pageGrants });
    for (const g of grants) {
      g.path = `${path}/${g.id}`;
      if (open.has(g.path)) g.branch = await loadBranch(g.path, children, { key: g.key });
    }
    return { path, grants };
  }

  async function load() {
    if (view.search) return loadBranch("", matches, { text: view.search });
    founders ??= (await db.explain((await db.status()).db)).founders ?? [];
    return loadBranch("", roots, { founders: founders.join() });
  }

  function show(path: string, most: number) {
    most ? open.set(path, most) : open.delete(path);
    element.reload();
  }

  function drawNode(g: GrantNode): Child {
    const toggle = { "aria-expanded": String(Boolean(g.branch)), "data-key": g.path, onclick: () => show(g.path, g.branch ? 0 : pageGrants) };
    return h("li",
      h("div.entry",
        g.made ? h("button.twisty", toggle, h("span.offscreen", `Grants made by ${g.key.slice(0, 12)}`)) : h("span.twisty"),
        h("span.line.grow",
          tag(g.key), g.name && h("bdi.name", g.name), h(g.status === "live" ? "span" : "del", drawGrant(g)),
          g.status !== "live" && badge(g.status), g.key === replica.status?.key && badge("this device"),
          g.status === "live" && g.allowance > 0 && g.spent > 0 && h("span.muted", `${bytes(g.spent)} of ${bytes(g.allowance)} spent`),
          g.made > 0 && h("span.muted", `made ${plural(g.made, "grant")}`),
          view.search && h("span.muted", "from ", keyLink(g.granted_by))),
        h("span.line.tools",
          h("a", { href: `#/activity/${g.key}`, "data-key": `activity ${g.path}` }, "Activity"),
          h("button.link", { "data-key": `rename ${g.path}`, onclick: () => renameForm(g) }, "Rename"),
          g.status === "live" && g.allowance > 0 && topUpButton(g.key, failure),
          g.status !== "cancelled" && h("button.link.danger", {
            "data-key": `revoke ${g.path}`, "aria-label": `Revoke ${g.key.slice(0, 12)}`, onclick: () => revoke(g.key),
          }, "Revoke"))),
      g.branch && h("ul", drawBranch(g.branch)));
  }

  function drawBranch({ path, grants }: Branch): Child {
    const rest = (grants[0]?.total ?? 0) - grants.length;
    return [grants.map(drawNode), rest > 0 && h("li.entry", h("span.twisty"),
      h("button.link", { "data-key": `more ${path}`, onclick: () => show(path, grants.length + 4 * pageGrants) }, `Show more (${count(rest)} left)`))];
  }

  const element: LiveElement = live(signal, load, (root) => root.grants.length ? h("ul.card.list.tree", drawBranch(root))
    : empty(view.search ? "No grant matches. A founder needs none." : "The founders have made no grants yet."));
  return element;
}

function revocations(signal: AbortSignal) {
  const load = () => records<Revocation>(`
    SELECT op, key, revoked_by, time, status FROM tidewatch_revocations GROUP BY op ORDER BY time DESC LIMIT ${pageGrants}`);
  return live(signal, load, (list) => list.length > 0 && [
    h("h2", "Latest revocations"),
    h("ul.card.list", list.map((r) => h("li.entry",
      h("span.line.grow", keyLink(r.key), "revoked by", keyLink(r.revoked_by), h("span.muted", time(r.time)), r.status !== "live" && badge(r.status)),
      h("span.line.tools", opLink(r.op, "Details"),
        r.status === "live" && h("button.link", { "data-key": `move ${r.op}`, onclick: () => revoke(r.key, { move: true }) }, "Move the cut"),
        r.status === "live" && h("button.link.danger", { "data-key": `withdraw ${r.op}`, onclick: () => withdraw(r.op) }, "Withdraw"))))),
  ]);
}

export function grants(signal: AbortSignal, search: string) {
  const view = { search };
  const failure = h("div"), branches = tree(signal, view, failure);
  const find = (text: string) => {
    view.search = text;
    branches.reload();
  };
  return [
    h("div.toolbar", h("h1", "Grants"), searchBox("Name, key, role or scope", find, search),
      h("button", { onclick: grantForm }, "Grant a role"), h("button.primary", { onclick: inviteForm }, "Invite")),
    failure, alerts(signal, failure), branches, writers(signal), tickets(signal), revocations(signal),
  ];
}
