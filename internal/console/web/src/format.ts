// How values, ids and times look.

import type { Cell } from "./client.js";
import { type Child, grid, h } from "./dom.js";
import { Real } from "./tidewatch.js";

export const count = (n: number) => Number(n).toLocaleString("en");

export const plural = (n: number, noun: string) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function bytes(n: number) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${(n / 1000 ** power).toFixed(power ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

export const duration = (s: number) => s < 90 ? `${Math.ceil(s)} s` : `${Math.round(s / 60)} min`;

/** time shows Unix milliseconds, which an author may have set to anything. */
export function time(ms: number | bigint) {
  const date = new Date(Number(ms));
  if (Number.isNaN(date.getTime())) return h("time", `${ms} ms`);
  const today = date.toDateString() === new Date().toDateString();
  const text = today ? date.toLocaleTimeString() : date.toLocaleString();
  return h("time", { datetime: date.toISOString() }, text);
}

/** colour is the same for equal hashes, and nearly always differs otherwise. */
export function colour(hex: string) {
  return `oklch(${0.58 + parseInt(hex.slice(4, 5), 16) / 80} 0.16 ${parseInt(hex.slice(0, 4), 16) % 360})`;
}

/** tag shows a key or a hash by its colour and first digits. Pass all of them where a look-alike would do harm. */
export function tag(hex: string, digits = 12) {
  const swatch = h("i");
  swatch.style.background = colour(hex);
  return h("code.tag", { title: hex }, swatch, hex.slice(0, digits));
}

/** stateTag is for a state hash, which a replica leaves out while it rebuilds its tables. */
export const stateTag = (hash: string | undefined, digits: number) => hash ? tag(hash, digits) : h("span.muted", "rebuilding");

const tones: Record<string, string> = { live: "good", cancelled: "bad", revoked: "bad", waiting: "warn", overwritten: "warn" };

export const badge = (text: string, tone = tones[text]) => h("span", { class: `badge ${tone ?? ""}` }, text);

const isNumber = (v?: Cell) => typeof v === "number" || typeof v === "bigint" || v instanceof Real;

/** value shows a SQL value, cut after most characters. It is isolated, so its direction affects nothing beside it. */
export function value(v: Cell, most = 200) {
  if (v === null) return h("span.special", "NULL");
  if (isNumber(v)) return h("span.number", String(v));
  if (typeof v !== "string") return h("span.special", `blob, ${bytes(v.length)}`);
  return h("bdi", v.length > most ? `${v.slice(0, most).replace(/[\ud800-\udbff]$/, "")}…` : v);
}

export const cell = (v: Cell) => h("td", { class: isNumber(v) && "right", dir: typeof v === "string" && "auto" }, value(v));

/** resultGrid shows a query's answer. */
export function resultGrid(columns: string[], rows: Cell[][]) {
  const headings = columns.map((name, i) => h("th", { class: isNumber(rows[0]?.[i]) && "right" }, name));
  return grid(headings, rows.map((row) => h("tr", row.map(cell))));
}

/** joined puts a separator between items. */
export const joined = (items: Child[], separator = ", "): Child[] => items.flatMap((item, i) => i ? [separator, item] : [item]);

/** lines keeps the line breaks of a text that should have them. */
export const lines = (text: string) => h("pre", text.split("\n").map((line) => [line, document.createTextNode("\n")]));
