// A count is below zero if two phones have each taken the last ones. Only a person can say what it should be.

import { useEffect, useState } from "react";
import type { RowWrite } from "tidewatch/index";
import { useTidewatch } from "tidewatch/react";

import { useWorld } from "./data";
import type { Count } from "./layout";
import { Form, Sheet } from "./parts";

interface RecountProps {
  /** What is counted, as it begins a sentence. */
  what: string;
  value: number;
  count: Count;
  /** The primary key of the count's row. */
  row: string[];
  /** The highest total that this phone may enter, if there is a limit. */
  most?: number;
  /** Whether the sheet is open. A `RecountButton` elsewhere may open it too. */
  isEntering: boolean;
  setEntering(isEntering: boolean): void;
  /** Missing if this phone may not change the count. */
  onRecount?(total: number): Promise<unknown>;
}

export function RecountButton({ what, onClick }: { what: string; onClick(): void }) {
  return <button className="link" aria-label={`Recount: ${what}`} onClick={onClick}>Recount</button>;
}

/** The lowest that a count has been since its last recount, or 0 if that is less. The row's writes are latest first, and may not go back so far. */
function lowestIn(writes: RowWrite[], column: string, value: number): number {
  const counts = writes.flatMap(({ verb, sets }) => sets.filter((set) => set.won && set.column === column).map((set) => ({ ...set, verb }))).toReversed();
  const isWhole = counts.some(({ add, verb }) => !add || verb === "insert");
  let total = isWhole ? 0 : counts.reduce((before, set) => before - Number(set.value), value), lowest = 0;
  for (const set of counts) {
    total = (set.add ? total : 0) + Number(set.value);
    lowest = Math.min(lowest, total);
  }
  return lowest;
}

/** Follows lowestIn. Every phone reads it from the row's history, so they agree, and anyone's recount ends it. */
function useLowest({ table, column }: Count, row: string[], value: number): number {
  const db = useTidewatch(), { status } = useWorld();
  const key = JSON.stringify(row), [found, setFound] = useState({ key, lowest: 0 });
  const lowest = found.key === key ? found.lowest : 0;
  const recheckAt = lowest < 0 && status.position; // A recount may confirm the value.
  useEffect(() => {
    const stop = new AbortController();
    db.history(table, JSON.parse(key), { signal: stop.signal })
      .then((writes) => stop.signal.aborted || setFound({ key, lowest: lowestIn(writes, column, value) }))
      .catch(() => undefined); // The count itself still says whether it is below zero now.
    return () => stop.abort();
  }, [db, table, column, key, value, recheckAt, status.ready]);
  return Math.min(lowest, value);
}

/** Asks for a recount of a count that is below zero, and goes on asking after arrivals have lifted the count, since it is then still too low. */
export function Recount({ what, value, count, row, most, isEntering, setEntering, onRecount }: RecountProps) {
  const fell = useLowest(count, row, value);
  async function save({ total }: Record<string, string>) {
    await onRecount?.(Number(total));
    setEntering(false);
  }
  const button = onRecount && <RecountButton what={what} onClick={() => setEntering(true)} />;
  return (
    <>
      {fell < 0 && <p className="banner warn" role="alert">{what} needs a recount: it fell to {fell}, so it may be {-fell} too low. {button}</p>}
      {isEntering && (
        <Sheet title={`Recount: ${what}`} note={`The count is now ${value}. Yours replaces all that was counted before.`} onClose={() => setEntering(false)}>
          <Form action="Save the count" onSubmit={save}>
            <label>How many are there now<input name="total" type="number" required min={0} max={most} autoFocus /></label>
          </Form>
        </Sheet>
      )}
    </>
  );
}
