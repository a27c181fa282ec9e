// Operations, in a volunteer's words.

import type { Explanation } from "tidewatch/index";

import type { Shelter } from "./data";

export type RowChange = NonNullable<Explanation["changes"]>[number];

/** The shelter that a change concerns, if any. */
export function placeOf({ table, row }: RowChange, shelters: Shelter[]): string | undefined {
  const [org, id] = table === "supplies" ? row.slice(1) : table === "shelters" ? row : [];
  return shelters.find((s) => s.org === org && s.id === id)?.name;
}

export function describeChange({ table, verb, row, sets }: RowChange): string {
  const what = { shelters: "the shelter", supplies: String(row[3]), tasks: "a task", assignments: "an assignment", photos: "a photo" }[table] ?? "a name";
  if (verb === "delete") return `Removed ${what}`;
  if (verb === "insert" && table !== "supplies") return `Added ${what}`;
  return sets.flatMap(({ column, value, add }) => {
    const amount = Math.abs(Number(value)), up = Number(value) > 0;
    if (column === "occupancy") return add ? `Counted ${amount} ${up ? "in" : "out"}` : `Recounted: ${value} people`;
    if (column === "quantity") return add ? `${what}: ${up ? "added" : "took"} ${amount}` : `${what}: recounted to ${value}`;
    if (column === "note") return verb === "insert" ? [] : value ? `“${value}”` : "Cleared the note";
    if (column === "closed") return value ? "Marked it closed" : "Reopened it";
    if (column === "status") return `Marked ${what} ${String(value).replace("_", " ")}`;
    return `Set ${column} to ${value}`;
  }).join(", ");
}

export function describe(op: Explanation, shelters: Shelter[]): { what: string; where?: string } {
  const [first, ...rest] = op.changes ?? [];
  if (!first) return { what: op.kind === "grants" ? "Let a device in" : op.summary };
  return { what: describeChange(first) + (rest.length ? `, and ${rest.length} more` : ""), where: placeOf(first, shelters) };
}
