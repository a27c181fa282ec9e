// A count is below zero if two phones have each taken the last ones. Only a person can say what it should be.

import { useState } from "react";

import { Form, Sheet } from "./parts";

interface RecountProps {
  /** What is counted, as it begins a sentence. */
  what: string;
  value: number;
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

/** Asks for a recount of a count that is below zero, and goes on asking after arrivals have lifted the count, since it is then still too low. */
export function Recount({ what, value, most, isEntering, setEntering, onRecount }: RecountProps) {
  const [lowest, setLowest] = useState(0);
  const [last, setLast] = useState<number>();
  if (value !== last) {
    setLast(value);
    setLowest(Math.min(lowest, value));
  }
  async function save({ total }: Record<string, string>) {
    await onRecount?.(Number(total));
    setLowest(0);
    setEntering(false);
  }
  const fell = Math.min(lowest, value);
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
