// Who is using the app, and what every screen needs to know.

import { createContext, type ReactNode, useContext, useMemo } from "react";
import type { Params, Status } from "tidewatch/index";
import { useQuery, useTidewatch } from "tidewatch/react";

/** Follows a query. It reads what the phone holds even while that is catching up. */
export const useRows = <R,>(sql: string, params?: Params) => useQuery<R>(sql, params, { stale: true }).rows;

/** Returns a function that writes, also while the phone is catching up. */
export function useWrite() {
  const db = useTidewatch();
  return (sql: string, params?: Params) => db.execute(sql, params, { stale: true });
}

export interface Shelter {
  org: string;
  id: string;
  name: string;
  lat: number;
  lon: number;
  capacity: number;
  closed: number;
  occupancy: number;
  note: string;
}

/** One device's grants of one role. A top-up is a further grant, so there may be several. */
export interface Person {
  key: string;
  name: string | null;
  role: string;
  scope: string;
  granted_by: string;
  live: number;
  /** The bytes that it may still write, as a share of one allowance, or null if there is no limit. */
  left: number | null;
}

/** The schema's roles, from the highest. */
const ranks = ["founder", "steward", "lead", "coordinator", "volunteer", "observer"];

export const outranks = (role: string, other: string) => ranks.indexOf(role) < ranks.indexOf(other);
export const rolesBelow = (role: string) => ranks.filter((other) => outranks(role, other));

export const peopleSql = (where: string) => `
  SELECT key, name, role, scope, granted_by, max(status = 'live') AS live,
    1.0 * sum(iif(status = 'live', allowance - spent, NULL)) / max(allowance) AS "left"
  FROM tidewatch_grants WHERE ${where} GROUP BY key, role, scope ORDER BY live DESC, name IS NULL, name, key`;

export interface Me extends Person {
  /** The group that this device works for. */
  org: string;
  reports: boolean;
  coordinates: boolean;
}

interface World {
  me: Me;
  status: Status;
  shelters: Shelter[];
}

const context = createContext<World | null>(null);

export const useWorld = () => useContext(context)!;

export function WorldProvider({ status, children }: { status: Status; children: ReactNode }) {
  const grants = useQuery<Person>(peopleSql("key = ?"), [status.key], { stale: true });
  const shelters = useRows<Shelter>("SELECT * FROM shelters ORDER BY name");
  const firstOrg = shelters[0]?.org;
  const me = useMemo((): Me => {
    const best = grants.rows.toSorted((a, b) => b.live - a.live || ranks.indexOf(a.role) - ranks.indexOf(b.role))[0];
    // Only a founder holds the database without a grant.
    const person = best ?? { key: status.key, name: null, role: "founder", scope: "*", granted_by: "", live: 1, left: null };
    const holds = (role: string) => person.live === 1 && !outranks(role, person.role);
    const org = person.scope === "*" ? firstOrg ?? "*" : person.scope;
    const left = status.allowance && status.allowance.left / status.allowance.each;
    return { ...person, name: status.name ?? null, left, org, reports: holds("volunteer"), coordinates: holds("coordinator") };
  }, [grants.rows, status.key, status.name, status.allowance?.left, firstOrg]);
  return grants.loading ? null : <context.Provider value={{ me, status, shelters }}>{children}</context.Provider>;
}

/** Whether a grant's scope reaches a group. */
export const covers = (person: Person, org: string) => person.scope === "*" || person.scope === org;

export const nameOf = ({ key, name }: { key: string; name?: string | null }) => name ?? `Device ${key.slice(0, 6)}`;

export const count = (n: number, thing: string) => `${n.toLocaleString("en")} ${thing}${n === 1 ? "" : "s"}`;

export function ago(ms: number): string {
  const minutes = Math.floor((Date.now() - ms) / 60_000);
  if (minutes < 1) return "just now";
  if (minutes < 60) return `${minutes} min ago`;
  return minutes < 48 * 60 ? `${count(Math.floor(minutes / 60), "hour")} ago` : `${count(Math.floor(minutes / 1440), "day")} ago`;
}
