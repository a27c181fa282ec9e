// JSON that keeps all 64 bits of an integer, and carries blobs.

import { TidewatchError } from "./errors.js";

/** A SQL value. An INTEGER is a bigint only if a number could not hold it exactly. */
export type Value = null | number | bigint | string | Uint8Array;

/** A REAL that JavaScript would take for an INTEGER. */
export class Real {
  constructor(readonly real: number) {}

  valueOf(): number {
    return this.real;
  }

  toString(): string {
    return String(this.real).replace(/^-?\d+$/, "$&.0");
  }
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

/** Spells a time as the API's own fields take it. */
export function toISOTime(time: Date): string {
  if (Number.isNaN(time.getTime())) throw bad("an invalid Date names no time");
  if (time.getUTCFullYear() < 0 || time.getUTCFullYear() > 9999) throw bad("SQLite's times are from the year 0 to 9999");
  return time.toISOString();
}

/** Spells a time as SQLite's CURRENT_TIMESTAMP does, in UTC and with any fraction of a second, so that the two compare rightly. */
export function toSQLTime(time: Date): string {
  return toISOTime(time).replace("T", " ").replace(/(\.000)?Z/, "");
}

/** Reads a time as SQLite does: one with no zone is in UTC. `new Date` would take it for local time. */
export function fromSQLTime(text: string): Date {
  const time = new Date(text.replace(/[ T]([\d:.]+) ?(Z|[+-]\d\d:\d\d)?$/, (_, clock, zone = "Z") => `T${clock}${zone}`));
  if (Number.isNaN(time.getTime())) throw bad(`${JSON.stringify(text)} is not a time`);
  return time;
}

const halfOfPair = /\p{Cs}/u;

/** Whether JSON.stringify, which is several times as fast as `encode`, would write a value rightly. */
function isPlain(v: unknown): boolean {
  if (typeof v === "string") return !halfOfPair.test(v);
  if (typeof v === "number") return Number.isInteger(v) ? Number.isSafeInteger(v) : Number.isFinite(v);
  if (typeof v !== "object" || v === null) return v === null || typeof v === "boolean";
  if (Array.isArray(v)) {
    for (const item of v) if (!isPlain(item)) return false; // Unlike `every`, this sees a hole.
    return true;
  }
  return Object.getPrototypeOf(v) === Object.prototype && Object.entries(v).every(([name, field]) => isPlain(name) && (field === undefined || isPlain(field)));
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
    if (halfOfPair.test(v)) throw bad("a string holds half of a surrogate pair");
    return JSON.stringify(v);
  }
  if (v instanceof Real) return Number.isFinite(v.real) ? String(v) : encodeReal(v.real);
  if (v instanceof Uint8Array) return `{"blob":"${toBase64(v)}"}`;
  // No one text both compares rightly with SQLite's times and reads back rightly through `new Date`, so the app must choose.
  if (v instanceof Date) throw bad("a Date is not a SQL value; send toSQLTime(date), and read it back with fromSQLTime(text)");
  if (typeof v !== "object") throw bad(`${typeof v} is not a SQL value; for no value, use null`);
  if (isPlain(v)) return JSON.stringify(v);
  if (Array.isArray(v)) return `[${Array.from(v, encode)}]`;
  const given = Object.entries(v).filter(([, field]) => field !== undefined);
  return `{${given.map(([name, field]) => `${encode(name)}:${encode(field)}`)}}`;
}

// Escapes are tokens of their own. A pattern for a whole string would overflow the stack on a long one.
const token = /\\.|"|-?\d[\d.e+-]*/gi;

/** No column can have this name. */
const numberMark = "\0";

/** How to read numbers. */
export interface Decoding {
  /**
   * Gives each REAL that is a whole number as a `Real`, which the types of answers do not show.
   * Such a value then keeps its type when it is sent back. It is off because a `Real` is no `number`. Set it in a tool that edits
   * any table. The gain was not measured. See journal/console.md.
   */
  reals?: boolean;
}

const integer = /^-?\d+$/;

/** Wraps in an object each number that would be changed, as Node 20's JSON.parse does not show a reviver the digits. */
function markNumbers(json: string, { reals }: Decoding): string {
  const isChanged = (t: string) => integer.test(t) ? t.length >= 16 && !Number.isSafeInteger(Number(t)) : reals && Number.isInteger(Number(t));
  let quoted = false;
  return json.replace(token, (t) => {
    if (t === '"') quoted = !quoted;
    return !quoted && isChanged(t) ? JSON.stringify({ [numberMark]: t }) : t;
  });
}

const reviveNumber = (digits: string) => integer.test(digits) ? BigInt(digits) : new Real(Number(digits));

/** Turns the marked numbers and the blobs in a parsed value into what they stand for. */
function revive(v: unknown): unknown {
  if (typeof v !== "object" || v === null) return v;
  if (Array.isArray(v)) return v.map(revive);
  if (numberMark in v) return reviveNumber(v[numberMark] as string);
  if ("blob" in v) return Uint8Array.from(atob(v.blob as string), (c) => c.charCodeAt(0));
  return Object.fromEntries(Object.entries(v).map(([name, field]) => [name, name === "amounts" ? reviveColumns(field) : revive(field)]));
}

/** An object whose keys are the names of columns is no blob, even if a column is called so. */
function reviveColumns(columns: object): object {
  return Object.fromEntries(Object.entries(columns).map(([name, value]) => [name, revive(value)]));
}

/** Parses an answer. Of its objects, only a conflict's `amounts` has keys that come from the data. */
export function decode<T>(json: string, decoding: Decoding = {}): T {
  return decoding.reals || /\d{16}|"blob"/.test(json) ? revive(JSON.parse(markNumbers(json, decoding))) as T : JSON.parse(json);
}

/** Parses a list of values, or an object of values by column. */
export function decodeValues<T extends Value[] | Record<string, Value>>(json: string, decoding: Decoding = {}): T {
  const parsed = JSON.parse(markNumbers(json, decoding));
  if (typeof parsed !== "object" || parsed === null || numberMark in parsed) throw bad(`${json} is neither a list nor an object`);
  return (Array.isArray(parsed) ? revive(parsed) : reviveColumns(parsed)) as T;
}
