// JSON that keeps all 64 bits of an integer, and carries blobs.

import { TidewatchError } from "./errors.js";

/** A SQL value. An INTEGER is a bigint only if a number could not hold it exactly. */
export type Value = null | number | bigint | string | Uint8Array;

class Real {
  constructor(readonly real: number) {}
}

/** Sends a whole number as a REAL, where the difference matters, as in a division. */
export const real = (n: number): Real => new Real(n);

export type Param = Value | boolean | Real;

/** A list for `?`, or an object for `:name`. */
export type Params = readonly Param[] | Readonly<Record<string, Param>>;

const bad = (message: string) => new TidewatchError("bad_request", message);

function encodeReal(n: number): string {
  if (Number.isNaN(n)) throw bad("NaN is not a SQL value");
  if (!Number.isFinite(n)) return n > 0 ? "9e999" : "-9e999";
  return n.toExponential();
}

function toBase64(bytes: Uint8Array): string {
  let binary = "";
  for (let i = 0; i < bytes.length; i += 8192) binary += String.fromCharCode(...bytes.subarray(i, i + 8192));
  return btoa(binary);
}

/** Like JSON.stringify, but it refuses whatever would arrive changed. */
export function encode(v: unknown): string {
  if (v === null || typeof v === "boolean") return String(v);
  if (typeof v === "number") return Number.isSafeInteger(v) ? String(v) : encodeReal(v);
  if (typeof v === "bigint") {
    if (BigInt.asIntN(64, v) !== v) throw bad(`${v} does not fit in 64 bits`);
    return String(v);
  }
  if (typeof v === "string") {
    if (/\p{Cs}/u.test(v)) throw bad("a string holds half of a surrogate pair");
    return JSON.stringify(v);
  }
  if (v instanceof Real) return encodeReal(v.real);
  if (v instanceof Uint8Array) return `{"blob":"${toBase64(v)}"}`;
  if (v instanceof Date) {
    if (Number.isNaN(v.getTime())) throw bad("an invalid Date names no time");
    return JSON.stringify(v);
  }
  if (Array.isArray(v)) return `[${Array.from(v, encode)}]`;
  if (typeof v !== "object") throw bad(`${typeof v} is not a SQL value; for no value, use null`);
  const given = Object.entries(v).filter(([, field]) => field !== undefined);
  return `{${given.map(([name, field]) => `${encode(name)}:${encode(field)}`)}}`;
}

// Escapes are tokens of their own. A pattern for a whole string would overflow the stack on a long one.
const token = /\\.|"|-?\d[\d.e+-]*/gi;

/** Wraps each unsafe integer in an object, as Node 20's JSON.parse does not show a reviver the digits. */
function markIntegers(json: string): string {
  let quoted = false;
  return json.replace(token, (t) => {
    if (t === '"') quoted = !quoted;
    return !quoted && /^-?\d{16,}$/.test(t) && !Number.isSafeInteger(Number(t)) ? `{"bigint":"${t}"}` : t;
  });
}

function revive(_: string, v: { bigint?: string; blob?: string } | null): unknown {
  if (v?.bigint !== undefined) return BigInt(v.bigint);
  if (v?.blob !== undefined) return Uint8Array.from(atob(v.blob), (c) => c.charCodeAt(0));
  return v;
}

/** Parses an answer. The API has no objects whose keys come from the data. */
export function decode<T>(json: string): T {
  return /\d{16}|"blob"/.test(json) ? JSON.parse(markIntegers(json), revive) : JSON.parse(json);
}
