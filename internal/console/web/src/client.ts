// The console's client of the replica, and the token that it needs.

import { type Params, type Real, Tidewatch, TidewatchError, type Value } from "./tidewatch.js";

/** A value in an answer. The editor must tell the REAL 1.0 from the INTEGER 1. */
export type Cell = Value | Real;

// sessionStorage belongs to one tab and one port. A cookie would go to every port of the host.
export const token = () => sessionStorage.getItem("token") ?? "";

/** A person is watching, so a failure is shown at once, and not retried. */
const connect = () => new Tidewatch({ url: location.origin, token: token(), retryForMs: 0, reals: true });

export let db = connect();

/** An empty token signs the tab out. */
export function setToken(token: string) {
  if (token) sessionStorage.setItem("token", token);
  else sessionStorage.removeItem("token");
  db = connect();
}

/** Removes #name=... from the address bar, and returns its value. */
export function takeSecret(name: string): string | null {
  const secret = new URLSearchParams(location.hash.slice(1)).get(name);
  if (secret) history.replaceState(null, "", location.pathname);
  return secret;
}

export const codeOf = (error: unknown) => error instanceof TidewatchError ? error.code : undefined;

export const messageOf = (error: unknown) => codeOf(error) === "unreachable" ? "The replica does not answer." : (error as Error).message;

/** Runs a SELECT, and gives each row as a list. */
export const cells = (sql: string, params?: Params) => db.query<Cell[]>(sql, params, { arrays: true });

export const records = async <Row>(sql: string, params?: Params) => (await db.query<Row>(sql, params)).rows;

export const quote = (name: string) => `"${name.replaceAll('"', '""')}"`;
