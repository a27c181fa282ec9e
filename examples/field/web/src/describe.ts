// Operations, in a volunteer's words.

import { useEffect, useState } from "react";
import type { Explanation, Tidewatch, Value } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

export type RowChange = NonNullable<Explanation["changes"]>[number] & {
  /** The name of the shelter or the task that it concerns, if that is known. */
  subject?: string;
};

export type Explained = Omit<Explanation, "changes"> & { changes?: RowChange[] };

type Subject = [table: "shelters" | "tasks", key: Value[]];

function subjectOf({ table, row, sets }: RowChange): Subject | undefined {
  if (table === "shelters" || table === "reports") return ["shelters", row];
  if (table === "supplies") return ["shelters", row.slice(1, 3)];
  if (table === "tasks" || table === "assignments") return ["tasks", row.slice(0, 2)];
  const parent = sets.find(({ column, value }) => (column === "shelter" || column === "task") && value !== null);
  return parent && [parent.column === "task" ? "tasks" : "shelters", [row[0]!, parent.value]];
}

/** Finds what a shelter or a task is called, or was until it was deleted. */
async function findName(db: Tidewatch, [table, key]: Subject, signal: AbortSignal): Promise<string | undefined> {
  const column = table === "tasks" ? "title" : "name";
  const { rows } = await db.query(`SELECT ${column} FROM ${table} WHERE org = ? AND id = ?`, key, { stale: true, signal });
  if (rows[0]) return String(rows[0][column]);
  const writes = (await db.history(table, key, { signal })).toSorted((a, b) => Number(b.status === "live") - Number(a.status === "live") || b.position - a.position);
  return writes.flatMap((write) => write.sets).find((set) => set.column === column)?.value?.toString();
}

async function explain(db: Tidewatch, ops: string[], signal: AbortSignal): Promise<Explained[]> {
  const explained: Explained[] = await Promise.all(ops.map((op) => db.explain(op, { signal })));
  const names = new Map<string, string | undefined>(), mostNames = 100;
  for (const change of explained.flatMap((op) => op.changes ?? [])) {
    const subject = subjectOf(change), id = String(subject);
    if (subject && !names.has(id) && names.size < mostNames) names.set(id, await findName(db, subject, signal).catch(() => undefined));
    change.subject = names.get(id);
  }
  signal.throwIfAborted();
  return explained;
}

/** Explains some operations. The answer is undefined until it has come, and empty if it cannot be had. */
export function useExplained(ops: string[]): Explained[] | undefined {
  const db = useTidewatch();
  const [explained, setExplained] = useState<Explained[]>();
  useEffect(() => {
    const stop = new AbortController();
    explain(db, ops, stop.signal).then(setExplained, () => stop.signal.aborted || setExplained([]));
    return () => stop.abort();
  }, [ops.join()]);
  return explained;
}

/** Lists a device's latest changes, newest first. */
export async function latestOps(db: Tidewatch, author: string, most: number): Promise<string[]> {
  const latest = [];
  for await (const { op, kind } of db.log({ author })) {
    if (kind !== "merge" && latest.push(op) >= most) break;
  }
  return latest;
}

/** Begins a sentence about one of this phone's changes. */
export function yourChange(change?: RowChange): string {
  if (!change?.subject) return "A change of yours";
  return subjectOf(change)?.[0] === "tasks" ? `Your change to “${change.subject}”` : `Your change at ${change.subject}`;
}

export function describeChange({ table, verb, row, sets }: RowChange): string {
  if (table === "calls") return "Asked for a task";
  const what = { shelters: "the shelter", reports: "the headcount", supplies: String(row[3]), tasks: "a task", assignments: "an assignment", photos: "a photo" }[table] ?? "a name";
  if (verb === "delete") return `Removed ${what}`;
  if (verb === "insert" && table !== "supplies" && table !== "reports") return `Added ${what}`;
  if (verb === "insert" && sets.every(({ value }) => !value)) return table === "reports" ? "Began the headcount" : `Listed ${what}`;
  return sets.flatMap(({ column, value, add }) => {
    const amount = Math.abs(Number(value)), up = Number(value) > 0;
    if (verb === "insert" && !value && column !== "quantity") return [];
    if (column === "occupancy") return add ? `Counted ${amount} ${up ? "in" : "out"}` : `Recounted: ${value} people`;
    if (column === "quantity") return add ? `${what}: ${up ? "added" : "took"} ${amount}` : `${what}: recounted to ${value}`;
    if (column === "note") return value ? `“${value}”` : "Cleared the note";
    if (column === "closed") return value ? "Marked it closed" : "Reopened it";
    if (column === "state") return `Marked it ${value}`;
    if (column === "status") return `Marked ${what} ${String(value).replace("_", " ")}`;
    return `Set ${column} to ${value}`;
  }).join(", ");
}

/** A marker writes nothing. It is a copy of the change that a person has decided on. */
function describeSettlement(marker: RowChange, application?: RowChange): string {
  if (application) return `Moved an earlier change here (${describeChange(marker)})`;
  // An amount is moved only by an application. Anything else may have been moved by the operation before.
  const isLetGo = marker.sets.some(({ add }) => add);
  return `${isLetGo ? "Let an earlier change go, and left things as they are" : "Decided on an earlier change"} (${describeChange(marker)})`;
}

export function describe(op: Explained): { what: string; where?: string } {
  const [first, ...rest] = op.changes ?? [];
  if (!first) return { what: op.kind === "grants" ? "Let a device in" : op.summary };
  if (first.marker) return { what: describeSettlement(first, rest[0]), where: (rest[0] ?? first).subject };
  return { what: describeChange(first) + (rest.length ? `, and ${rest.length} more` : ""), where: first.subject };
}
