// The volunteers' app. It talks only to the replica on its own device: the one that serves it, or one in the browser.

import "leaflet/dist/leaflet.css";
import "./app.css";

import { ClipboardList, House, Users } from "lucide-react";
import { useState } from "react";
import { createRoot } from "react-dom/client";
import { signIn } from "tidewatch/browser";
import type { Alert } from "tidewatch/index";
import { TidewatchProvider, useStatus, useTidewatch } from "tidewatch/react";

import { useDeviceConditions } from "./conditions";
import { nameOf, peopleSql, type Person, useRows, useUnanswered, useWorld, WorldProvider } from "./data";
import { followMovedCounts, ignoreDoubleTaps } from "./gestures";
import { Notices } from "./notices";
import { hasEngine, Joined, startReplica, useEvictable } from "./own";
import { Avatar, Boundary, useAttempt } from "./parts";
import { People } from "./people";
import { Shelters } from "./shelters";
import { SyncPill, unsent } from "./sync";
import { Tasks, useMyTasks } from "./tasks";

const screens = {
  Shelters: { Screen: Shelters, Icon: House },
  Tasks: { Screen: Tasks, Icon: ClipboardList },
  People: { Screen: People, Icon: Users },
};

function App() {
  const { status, error } = useStatus(500);
  useDeviceConditions();
  if (error?.code === "unauthorized") return <p className="empty">This page is signed out. Open it again by a new link.</p>;
  if (!status?.position) return <p className="empty">{status ? "Fetching the database…" : "Starting…"}</p>;
  return <WorldProvider status={status} isStopped={Boolean(error)}><Frame /></WorldProvider>;
}

function Frame() {
  const { me, status } = useWorld();
  const [chosen, setChosen] = useState<keyof typeof screens>("Shelters");
  const fresh = useMyTasks().filter((task) => task.status === "assigned").length;
  const badges = { Shelters: 0, Tasks: fresh, People: status.alerts.filter((alert) => alert.key !== me.key).length };
  const tabs = (["Shelters", "Tasks", "People"] as const).filter((tab) => tab !== "People" || me.coordinates);
  const current = tabs.includes(chosen) ? chosen : "Shelters", { Screen } = screens[current];
  return (
    <>
      <header className="top">
        <Avatar name={nameOf(me)} id={me.key} />
        <span className="grow"><b>{nameOf(me)}</b><small>{me.role}{me.org && ` · ${me.org}`}</small></span>
        <GroupChoice />
        <Boundary><SyncPill /></Boundary>
      </header>
      <Warning />
      <Boundary><Offer /></Boundary>
      <main><Boundary key={current}><Screen /></Boundary></main>
      <Boundary><Notices /></Boundary>
      <nav>
        {tabs.map((tab) => {
          const { Icon } = screens[tab];
          return (
            <button key={tab} aria-current={tab === current} onClick={() => setChosen(tab)}>
              <Icon />{tab}{badges[tab] > 0 && <i className="badge">{badges[tab]}</i>}
            </button>
          );
        })}
      </nav>
    </>
  );
}

/** Lets the owner say which group the phone works for, if it could be another. */
function GroupChoice() {
  const { me } = useWorld();
  if (me.orgs.every((org) => org === me.org)) return null;
  return (
    <select aria-label="Group" value={me.org} onChange={(e) => me.chooseOrg(e.target.value)}>
      {!me.orgs.includes(me.org) && <option value={me.org} disabled>{me.org || "Choose a group"}</option>}
      {me.orgs.map((org) => <option key={org}>{org}</option>)}
    </select>
  );
}

/** The one thing, if any, that keeps this phone from doing its job. */
function Warning() {
  const { me, status, isStopped } = useWorld(), isEvictable = useEvictable();
  const [granter] = useRows<Person>(peopleSql("key = ?"), [me.granted_by]);
  const isFailing = useUnanswered("failing");
  const superior = granter?.name ?? "your coordinator";
  const say = (tone: string, text: string) => <p className={`banner wide ${tone}`} role="alert">{text}</p>;
  if (isStopped) return say("bad", "This phone's database has stopped. What you see may be out of date.");
  if (isFailing) return say("bad", "Some lists cannot be read. What you see may be incomplete or out of date. The app keeps trying.");
  const has = (kind: Alert["kind"]) => status.alerts.some((alert) => alert.kind === kind && alert.key === me.key);
  if (status.upgrade_needed) return say("bad", "This app is too old to see new changes. Update it. What you enter is still saved and sent.");
  if (!me.live) return say("bad", `This phone's access was revoked. Ask ${superior} for a new invitation.`);
  if (has("suspended")) return say("bad", `This phone was restored or copied too often, and its work is on hold. Ask ${superior} to replace it.`);
  if (has("forked")) return say("warn", `This phone was restored or copied. Ask ${superior} to replace it, or its work may be put on hold.`);
  if (has("low_allowance")) return say("warn", `Over half of this phone's allowance is used. Ask ${superior} for a top-up.`);
  if (isEvictable && !status.synced && unsent(status) > 0) return say("warn", "This browser may erase your unsent changes. Add the app to your home screen, or sync soon.");
  return null;
}

/** Asks about a grant from someone new. The phone uses none until its owner says so, since a thief can make one too. */
function Offer() {
  const db = useTidewatch(), { me, status } = useWorld();
  const [attempt, problem, busy] = useAttempt();
  const [ignored, setIgnored] = useState<string[]>([]);
  const alert = status.alerts.find(({ kind, op }) => kind === "unaccepted_grant" && !ignored.includes(op!));
  const [grant] = useRows<Person>(peopleSql("key = ? AND op = ?"), [me.key, alert?.op ?? ""]);
  if (!alert || !grant) return null;
  const granter = alert.enrolled_by!;
  return (
    <div className="banner wide warn">
      <p>
        {nameOf({ key: granter, name: alert.enrolled_by_name })} ({granter.slice(0, 8)}) has given this phone a role or a top-up, as {grant.role} in {grant.scope}.
        {grant.acts_as !== status.acts_as && grant.acts_as !== me.key && ` This phone would then take over the tasks of the phone ${grant.acts_as.slice(0, 8)}.`}{" "}
        Use it only if you expected that: if their phone was stolen, what you do under it will be undone.
      </p>
      {problem}
      <div className="buttons">
        <button className="small" disabled={busy} onClick={() => attempt(() => db.accept(alert.op!))}>Use it</button>
        <button className="small" onClick={() => setIgnored([...ignored, alert.op!])}>Not now</button>
      </div>
    </div>
  );
}

const root = createRoot(document.getElementById("root")!);
const app = <Boundary><App /></Boundary>;

/** A tap fails after this long. A replica that has just started takes writes within five seconds. */
const retryForMs = 6000;

async function start() {
  try {
    const db = await signIn({ remember: true, retryForMs });
    return root.render(<TidewatchProvider value={db}>{app}</TidewatchProvider>);
  } catch (error) {
    if (!await hasEngine()) throw error;
  }
  root.render(<p className="empty">Getting the app…</p>);
  root.render(<Joined replica={await startReplica(retryForMs)}>{app}</Joined>);
}

followMovedCounts();
ignoreDoubleTaps();
start().catch((error) => root.render(<p className="empty">The app cannot start: {error.message}.</p>));
