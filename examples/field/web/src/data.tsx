// Who is using the app, and what every screen needs to know.

import { createContext, type ReactNode, useContext, useEffect, useLayoutEffect, useMemo, useState, useSyncExternalStore } from "react";
import type { Params, Status } from "tidewatch/index";
import { useQuery, useTidewatch } from "tidewatch/react";

import { keep, kept } from "./kept";
import { type Layout, withGroups, withoutGroups } from "./layout";

/** Any device may write an integer that the client gives as a bigint. The app only shows numbers, so the nearest will do. */
const withNumbers = <R,>(row: R) =>
  Object.fromEntries(Object.entries(row as object).map(([name, value]) => [name, typeof value === "bigint" ? Number(value) : value])) as R;

/** How many of the page's queries have no current answer, by the reason. */
const unanswered = { loading: 0, failing: 0 };
const listeners = new Set<() => void>();

function listen(listener: () => void) {
  listeners.add(listener);
  return () => void listeners.delete(listener);
}

function countUnanswered(reason: keyof typeof unanswered, by: number) {
  unanswered[reason] += by;
  for (const listener of listeners) listener();
}

/** Whether any query has no current answer, for a reason. */
export const useUnanswered = (reason: keyof typeof unanswered) => useSyncExternalStore(listen, () => unanswered[reason] > 0);

/** Follows a query, and counts it while it has no answer. It reads what the phone holds even while that is catching up. */
function useLive<R>(sql: string, params?: Params) {
  const live = useQuery<R>(sql, params, { stale: true });
  const reason = live.error ? "failing" : live.loading ? "loading" : undefined;
  useLayoutEffect(() => {
    if (!reason) return;
    countUnanswered(reason, 1);
    return () => countUnanswered(reason, -1);
  }, [reason]);
  return live;
}

export function useRows<R>(sql: string, params?: Params): R[] {
  const { rows } = useLive<R>(sql, params);
  return useMemo(() => rows.map(withNumbers), [rows]);
}

interface Grant {
  id: string;
  role: string;
  scope: string;
}

/**
 * What a device may still do, apart from some grants that are ending: its roles in words, or "" if none is known here.
 * It `mayHaveMore` if this phone has not synced every group, or has no answer.
 */
export function useRolesLeft(key: string, ending: { id: string }[] = []): { roles: string; mayHaveMore: boolean } {
  const { rows, loading, error, groups, unsynced_groups: unsynced } = useLive<Grant>("SELECT id, role, scope FROM tidewatch_grants WHERE key = ? AND status = 'live' ORDER BY scope, role", [key]);
  const left = rows.filter((grant) => !ending.some(({ id }) => id === grant.id));
  const roles = new Set(left.map(({ role, scope }) => `${role} in ${scope === "*" ? "every group" : scope}`));
  const seesAll = groups === undefined || groups.includes("*") && !unsynced?.length;
  return { roles: [...roles].join(", "), mayHaveMore: loading || error !== undefined || !seesAll };
}

/** Says that a list is empty, unless that may only be for want of an answer. */
export function Empty({ className = "empty", children }: { className?: string; children: ReactNode }) {
  const isLoading = useUnanswered("loading"), isFailing = useUnanswered("failing");
  return isLoading ? null : <p className={className}>{isFailing ? "This list cannot be read just now." : children}</p>;
}

/** Returns a function that writes, also while the phone is catching up. */
export function useWrite() {
  const db = useTidewatch(), { isStopped } = useWorld();
  return (sql: string, params?: Params) => isStopped ? Promise.reject("This phone's database has stopped. Nothing was changed.") : db.execute(sql, params, { stale: true });
}

export interface Shelter {
  org: string;
  id: string;
  name: string;
  lat: number;
  lon: number;
  capacity: number;
  closed: number;
  /** Its coordinator has said so. Only a database with groups has this. */
  full?: number;
  /** Whether this phone holds its group's rows. If not, `occupancy` and `note` mean nothing. */
  isFollowed: boolean;
  /** Whether `occupancy` and `note` are what was reported. A report that is missing may not have been fetched yet. */
  isKnown: boolean;
  occupancy: number;
  note: string;
}

/** One device's grants of one role. A top-up is a further grant, so there may be several. */
export interface Person {
  key: string;
  /** What rows call this person: the key of their first phone. Work is assigned to this, and not to `key`. */
  acts_as: string;
  name: string | null;
  role: string;
  scope: string;
  granted_by: string;
  live: number;
  /** The bytes that it may still write, as a share of one allowance, or null if there is no limit. */
  left: number | null;
}

/** The roles that people have, from the highest. */
const ranks = ["founder", "steward", "lead", "coordinator", "volunteer", "observer"];

/** Any other role, such as a decider's, gives nothing in the app. */
const rankOf = (role: string) => ranks.includes(role) ? ranks.indexOf(role) : ranks.length;

export const outranks = (role: string, other: string) => rankOf(role) < rankOf(other);
export const rolesBelow = (role: string) => ranks.filter((other) => outranks(role, other));

export const peopleSql = (where: string) => `
  SELECT key, coalesce(max(nullif(acts_as, key)), key) AS acts_as, name, role, scope, granted_by, max(status = 'live') AS live,
    1.0 * sum(iif(status = 'live', allowance - spent, NULL)) / max(allowance) AS "left"
  FROM tidewatch_grants WHERE ${where} GROUP BY key, role, scope ORDER BY live DESC, name IS NULL, name, key`;

/** The name of whoever has an identity, as their present phone bears it. */
export const nameSql = (identity: string, where: string) =>
  `(SELECT name FROM tidewatch_grants WHERE acts_as = ${identity} AND name IS NOT NULL AND ${where} ORDER BY status <> 'live', name DESC LIMIT 1)`;

/** This device, with its highest role in the group that it works for. */
export interface Me extends Person {
  /** The group that this device works for, or "" until there is one. */
  org: string;
  /** The groups that its owner may choose. */
  orgs: string[];
  chooseOrg(org: string): void;
  /** Whether any of its grants gives it a role, or a higher one, in a group. */
  holds(role: string, org: string): boolean;
  reports: boolean;
  coordinates: boolean;
}

interface World {
  me: Me;
  status: Status;
  /** The replica does not answer, so `status` is only the last that it gave. */
  isStopped: boolean;
  shelters: Shelter[];
  /** The groups of which this phone may lack rows. "*" stands for any that it does not know. */
  unsynced: string[];
  layout: Layout;
  /** Whether the schema has examples/taking.sql. */
  hasTaking: boolean;
}

const context = createContext<World | null>(null);

export const useWorld = () => useContext(context)!;

/** Whether a grant's scope reaches a group. */
const covers = (person: Person, org: string) => person.scope === "*" || person.scope === org;

/** Whether this device is a founder, or undefined until the replica is ready. The founders' grant is not a row, so no query can follow it. */
function useFounder({ key, ready }: Status): boolean | undefined {
  const db = useTidewatch();
  const [founder, setFounder] = useState<boolean>();
  useEffect(() => {
    const stop = new AbortController(), { signal } = stop;
    (async () => {
      while (ready && !signal.aborted) {
        const catalog = await db.catalog({ signal }).catch(() => undefined);
        if (catalog) setFounder(catalog.founders.keys.includes(key));
        await new Promise((resolve) => setTimeout(resolve, catalog ? 10_000 : 1000));
      }
    })();
    return () => stop.abort();
  }, [db, key, ready]);
  return founder;
}

/**
 * The scope that this device was enrolled for, or undefined if its owner must say. Any coordinator can give
 * a device a further grant, chooses its name and its time, and may see it arrive first.
 */
function homeOf({ home }: Status, grants: Person[]): string | undefined {
  const scopes = new Set(grants.map((grant) => grant.scope));
  return home ?? (scopes.size === 1 ? grants[0]!.scope : undefined);
}

/**
 * The group that this device works for. Only its owner's choice is kept, since a suggestion may rest on a thief's grant alone.
 * Another program may have changed what was kept, so that counts only while it is among the groups that the device's grants reach.
 */
function useOrg(status: Status, reached: string[], suggested?: string): [org: string, choose: (org: string) => void] {
  const [earlier] = useState(() => kept("org", status));
  const [latest, choose] = useState<string>();
  const chosen = reached.find((org) => org === (latest ?? earlier));
  useEffect(() => {
    if (chosen !== undefined) keep("org", status, chosen);
  }, [chosen]);
  return [chosen ?? suggested ?? "", choose];
}

/** A phone gets its home group's reports as it joins, so it knows those even while it is offline. */
function useShelters({ list }: Layout, { home, ready }: Status): Pick<World, "shelters" | "unsynced"> {
  const { rows, groups, unsynced_groups: unsynced } = useLive<Shelter & { unreported?: number }>(list);
  const follows = (org: string) => groups === undefined || groups.includes("*") || groups.includes(org);
  const isFetched = (org: string) => org === home && ready || !unsynced?.some((group) => group === org || group === "*");
  const shelters = useMemo(
    () => rows.map((row) => ({ ...withNumbers(row), isFollowed: follows(row.org), isKnown: follows(row.org) && (!row.unreported || isFetched(row.org)) })),
    [rows, groups, unsynced, home, ready],
  );
  return { shelters, unsynced: unsynced ?? [] };
}

interface WorldProps extends Pick<World, "status" | "isStopped"> {
  children: ReactNode;
}

export function WorldProvider(props: WorldProps) {
  const { rows, loading } = useLive<{ name: string }>("SELECT name FROM sqlite_master WHERE name IN ('reports', 'resume_task')");
  const has = (table: string) => rows.some(({ name }) => name === table);
  return loading ? <p className="empty">Starting…</p> : <LaidOutWorld {...props} layout={has("reports") ? withGroups : withoutGroups} hasTaking={has("resume_task")} />;
}

function LaidOutWorld({ status, isStopped, layout, hasTaking, children }: WorldProps & Pick<World, "layout" | "hasTaking">) {
  const { key, allowance } = status;
  const listed = useLive<Person>(peopleSql("key = ?"), [key]);
  const { shelters, unsynced } = useShelters(layout, status);
  const founder = useFounder(status);
  const nobody: Person = { key, acts_as: key, name: null, role: "no role", scope: "", granted_by: "", live: 0, left: null };
  const grants = founder ? [{ ...nobody, role: "founder", scope: "*", live: 1 }] : listed.rows;
  const sheltering = [...new Set(shelters.map((s) => s.org))];
  const groupsOf = (grant: Person) => grant.scope === "*" ? sheltering : [grant.scope];

  // A grant for every group says nothing of which to work for, unless there is only one. That stays when others come.
  const live = grants.filter((grant) => grant.live), present = live.length > 0 ? live : grants;
  const scope = founder ? "*" : homeOf(status, present);
  const [onlyGroup, setOnlyGroup] = useState<string>();
  if (onlyGroup === undefined && sheltering.length === 1) setOnlyGroup(sheltering[0]);
  const [org, chooseOrg] = useOrg(status, present.flatMap(groupsOf), scope === "*" ? onlyGroup : scope);
  if (listed.loading || founder === undefined && grants.length === 0 && status.ready) return <p className="empty">Starting…</p>;
  if (grants.length === 0 && listed.error) return <p className="empty">This phone's rights cannot be read just now.</p>;
  if (grants.length === 0 && (status.behind > 0 || !status.ready)) return <p className="empty">Fetching the database…</p>;

  const holds = (role: string, group: string) => group !== "" && live.some((grant) => covers(grant, group) && !outranks(role, grant.role));
  const orgs = [...new Set(live.flatMap(groupsOf))].toSorted();
  const best = grants.filter((grant) => !org || covers(grant, org)).toSorted((a, b) => b.live - a.live || rankOf(a.role) - rankOf(b.role))[0];
  const me: Me = {
    ...best ?? nobody, // a grant that was cancelled is not listed
    acts_as: grants.find((grant) => covers(grant, org) && grant.acts_as === status.acts_as)?.acts_as ?? key, // a later group may know only the key
    name: status.name ?? null, left: allowance && Number(allowance.left) / Number(allowance.each),
    org, orgs, chooseOrg, holds, reports: holds("volunteer", org), coordinates: holds("coordinator", org),
  };
  return <context.Provider value={{ me, status, isStopped, shelters, unsynced, layout, hasTaking }}>{children}</context.Provider>;
}

export const nameOf = ({ key, name }: { key: string; name?: string | null }) => name ?? `Device ${key.slice(0, 6)}`;

export const count = (n: number, thing: string) => `${n.toLocaleString("en")} ${thing}${n === 1 ? "" : "s"}`;

/** A time of day, with the date unless that is today. */
export function clock(ms: number | bigint): string {
  const date = new Date(Number(ms));
  return date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString() : date.toLocaleString();
}

export function ago(ms: number): string {
  const minutes = Math.floor((Date.now() - ms) / 60_000);
  if (minutes < 1) return "just now";
  if (minutes < 60) return `${minutes} min ago`;
  return minutes < 48 * 60 ? `${count(Math.floor(minutes / 60), "hour")} ago` : `${count(Math.floor(minutes / 1440), "day")} ago`;
}
