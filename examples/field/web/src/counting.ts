// Adding to a headcount or to a stock, and taking from it.

import { useWrite } from "./data";
import type { Count } from "./layout";

/** The most that one write may add, by the tighter of the schema's two policies. */
const mostAtOnce = 500;

/**
 * Returns a function that changes a row's count by some amount. `shown` is the count that the phone shows.
 *
 * A count is below zero if two phones have each taken the last ones. It then stands for none, so an addition first makes
 * that up. A recount would do too, but would wipe what other phones have added meanwhile.
 */
export function useCounting({ table, column, row, begin }: Count) {
  const write = useWrite();
  return async (key: Record<string, string>, shown: number, by: number) => {
    const add = async (amount: number, condition: string, more = {}) => {
      const { rows_affected } = await write(`UPDATE ${table} SET ${column} = ${column} + :amount WHERE ${row} AND ${condition}`, { ...key, amount, ...more });
      return rows_affected > 0;
    };
    if (by < 0) return void await add(by, `${column} > 0`);
    for (let count = shown; count < 0; count += mostAtOnce) {
      if (!await add(Math.min(-count, mostAtOnce), `${column} = :count`, { count })) break; // An earlier tap has made it up.
    }
    if (await add(by, "TRUE") || !begin) return;
    await write(begin, key);
    await add(by, "TRUE");
  };
}
