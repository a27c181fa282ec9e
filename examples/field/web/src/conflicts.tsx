// The changes that wait for a person's decision. Every device lists the same ones.

import { useEffect, useState } from "react";
import { type Conflict, type ConflictKind, type Settlement, TidewatchError } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { clock, nameOf, useRows, useWorld, useWrite } from "./data";
import { describeChange, type Explained, useExplained } from "./describe";
import { Confirm, Form, Sheet, useAttempt } from "./parts";

/** What became of a change, and why. */
export const outcomes: Record<ConflictKind, { fate: string; why: string }> = {
  stranded: { fate: "was not kept", why: "Someone who had not seen it removed what it belongs to." },
  barred: { fate: "was not kept", why: "The rules on who may do that changed meanwhile." },
  hidden: { fate: "is hidden", why: "It clashes with another entry, or with a new rule." },
  entered_again: { fate: "may be counted twice", why: "Someone else entered the same thing, and the two were added up." },
  saved_back: { fate: "may be counted twice", why: "Someone else added to the number meanwhile, and that was kept." },
  copied: { fate: "may keep what a thief wrote", why: "It moved an entry to a new phone, and some of what the entry said was undone afterwards." },
};

/** The change of an operation that a conflict's id names. */
export const changeOf = (op: Explained | undefined, conflict: string) => op?.changes?.[Number(conflict.split(".")[1])];

const page = 20;

export function ConflictsSheet({ onClose }: { onClose(): void }) {
  const db = useTidewatch(), { me } = useWorld();
  const [attempt, problem] = useAttempt();
  const [conflicts, setConflicts] = useState<Conflict[]>();
  const [most, setMost] = useState(page);
  // The list reads every row, so it is no live query.
  async function load() {
    const listed = await db.conflicts({ stale: true });
    setConflicts(listed.toSorted((a, b) => Number(b.author === me.key) - Number(a.author === me.key)));
    return listed;
  }
  useEffect(() => void attempt(load), []);
  const ours = conflicts?.filter((c) => c.author === me.key || me.holds("coordinator", String(c.key[0])));
  return (
    <Sheet title="Changes to decide on" onClose={onClose}>
      {problem}
      {ours?.length === 0 && <p className="empty">Nothing needs a decision.</p>}
      {ours?.slice(0, most).map((conflict) => <Decision key={conflict.id} conflict={conflict} reload={load} />)}
      {ours && ours.length > most && <button onClick={() => setMost(most + page)}>Show more</button>}
    </Sheet>
  );
}

type Target = Pick<Settlement, "row" | "set">;

/** How a stranded change of each table is made at another shelter. */
const moves: Record<string, (conflict: Conflict, org: string, id: string) => Target> = {
  shelters: (_, org, id) => ({ row: [org, id] }),
  reports: (_, org, id) => ({ row: [org, id] }),
  supplies: ({ key }, org, id) => ({ row: [key[0]!, org, id, key[3]!] }),
  tasks: (_, org, id) => ({ set: { shelter_org: org, shelter: id } }),
};

/** How a row that a stranded change needs is made, from its key. */
const beginnings: Record<string, string> = {
  reports: "INSERT INTO reports (org, shelter) VALUES (?, ?) ON CONFLICT DO NOTHING",
  supplies: "INSERT INTO supplies (org, shelter_org, shelter, item) VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING",
};

/** Finds a row of each table that has a note and a count, by its key. */
const rowsByKey: Record<string, string> = {
  shelters: "occupancy AS count, note FROM shelters WHERE (org, id) = (?, ?)",
  reports: "occupancy AS count, note FROM reports WHERE (org, shelter) = (?, ?)",
  supplies: "quantity AS count, note FROM supplies WHERE (org, shelter_org, shelter, item) = (?, ?, ?, ?)",
};

/** The other entries that a count was added to, and what the row has now. */
function Sum({ conflict }: { conflict: Conflict }) {
  const [row] = useRows<{ count: number }>(`SELECT ${rowsByKey[conflict.table_name]}`, conflict.key);
  const others = conflict.others.slice(-3), explained = useExplained(others.map(({ op }) => op));
  return (
    <p>
      {others.map(({ op, author, amounts }, i) => <small key={op}>{nameOf({ key: author, name: explained?.[i]?.author_name })} entered {String(Object.values(amounts)[0] ?? 0)}.</small>)}
      {row && <b>The number is now {row.count}.</b>}
    </p>
  );
}

/** A move that would replace the note of the row that it goes to. */
interface NoteClash {
  target: Target;
  theirs: string;
}

function Decision({ conflict, reload }: { conflict: Conflict; reload(): Promise<Conflict[]> }) {
  const db = useTidewatch(), write = useWrite(), { shelters } = useWorld();
  const [op] = useExplained([conflict.op]) ?? [], change = changeOf(op, conflict.id);
  const { kind } = conflict, [recount] = kind === "copied" ? [] : Object.values(conflict.recounts);
  async function settle(decision: Settlement["decision"], target?: Target) {
    await db.settle({ conflict: conflict.id, decision, ...target });
    await reload();
  }
  const moveTo = (target: Target) => settle("apply", target).catch(async (error) => {
    const lacksRow = error instanceof TidewatchError && error.code === "not_found" && (await reload()).some(({ id }) => id === conflict.id);
    if (!lacksRow) throw error;
    const begin = beginnings[conflict.table_name];
    if (begin) {
      await write(begin, target.row);
      return settle("apply", target);
    }
    const what = { supplies: conflict.key[3], reports: "headcount" }[conflict.table_name] ?? "entry";
    throw `That shelter has no ${what} on this phone yet, so nothing was moved. This change stays here, and can be moved once it has.`;
  });
  const [clash, setClash] = useState<NoteClash>(), moved = conflict.written.note;
  /** Moves the change, unless that would replace a note other than the one that has been `seen`. */
  async function moveOrAsk(target: Target, seen = "") {
    const replacesNote = typeof moved === "string" && target.row && (moved !== "" || change?.verb !== "insert");
    const found = replacesNote ? await db.query(`SELECT ${rowsByKey[conflict.table_name]}`, target.row, { stale: true }) : undefined;
    const theirs = String(found?.rows[0]?.note ?? "");
    if (theirs === "" || theirs === seen || theirs === moved) return moveTo(target);
    setClash({ target: { row: target.row }, theirs });
    if (seen) throw "Its note has just changed, so nothing was moved. Look again.";
  }
  async function applyRecount() {
    const now = (await reload()).find(({ id }) => id === conflict.id);
    if (now && Object.values(now.recounts)[0] !== recount) throw "The number has just changed, so nothing was done. Look again, and confirm.";
    await settle("apply");
  }
  const move = kind === "stranded" && (conflict.table_name !== "tasks" || change?.verb === "insert") && moves[conflict.table_name];
  return (
    <article className="card">
      <span>
        <b>{change ? describeChange(change) : "A change"}</b>
        <small>{[change?.subject, nameOf({ key: conflict.author, name: op?.author_name }), clock(conflict.time)].filter(Boolean).join(" · ")}</small>
      </span>
      <p>This {outcomes[kind].fate}. {outcomes[kind].why}</p>
      {recount !== undefined && conflict.table_name in rowsByKey && <Sum conflict={conflict} />}
      {move && (
        <Form action="Move it there" onSubmit={({ shelter }) => moveOrAsk(move(conflict, ...JSON.parse(shelter!) as [string, string]))}>
          <select name="shelter" aria-label="Another shelter" required>
            <option value="">Choose another shelter</option>
            {shelters.map((s) => <option key={`${s.org}/${s.id}`} value={JSON.stringify([s.org, s.id])}>{s.name}</option>)}
          </select>
        </Form>
      )}
      {kind === "barred" && <Form action="Do it after all" onSubmit={() => settle("apply")} />}
      {clash && (
        <Sheet title="That shelter has a note already" onClose={() => setClash(undefined)}>
          <p><small>There now</small>“{clash.theirs}”</p>
          <p><small>To be moved</small>{moved ? `“${moved}”` : "No note"}</p>
          <Form action={moved ? "Keep both" : "Keep its note"} onSubmit={() => moveOrAsk({ ...clash.target, set: { note: `${clash.theirs} ${moved}`.trim() } }, clash.theirs)} />
          <Form action="Replace its note" onSubmit={() => moveOrAsk(clash.target, clash.theirs)} />
          <button onClick={() => setClash(undefined)}>Go back</button>
        </Sheet>
      )}
      {kind === "hidden" && <Form action="Bring it back" onSubmit={() => settle("apply")} />}
      {kind === "copied" && <Form action="Undo that here too" onSubmit={() => settle("apply")} />}
      {recount !== undefined && (
        <Confirm question="Was it a count of everything?" warning={`The number becomes ${recount} on every device.`} action={`Make it ${recount}`} onConfirm={applyRecount}>
          It was a count of everything
        </Confirm>
      )}
      <Confirm question="Leave things as they are?" warning="This change then leaves the list on every device." action="Leave it" onConfirm={() => settle("dismiss")}>
        {recount === undefined ? "Let it go" : "The sum is right"}
      </Confirm>
    </article>
  );
}
