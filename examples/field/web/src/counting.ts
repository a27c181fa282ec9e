// Changing a headcount or a stock. The app writes only amounts that a person has entered.

import { useWrite } from "./data";
import type { Count } from "./layout";

type Key = Record<string, string>;

/** Returns the two ways to change a row's count: to `add` an amount, which may be negative, and to `recount`. */
export function useCounting({ table, column, row, begin }: Count) {
  const write = useWrite();
  async function set(value: string, condition: string, key: Key, amount: number) {
    const { rows_affected } = await write(`UPDATE ${table} SET ${column} = ${value} WHERE ${row} AND ${condition}`, { ...key, amount });
    return rows_affected > 0;
  }
  async function beginAndSet(value: string, key: Key, amount: number) {
    if (await set(value, "TRUE", key, amount) || !begin) return;
    await write(begin, key);
    await set(value, "TRUE", key, amount);
  }
  const sum = `${column} + :amount`;
  return {
    add: async (key: Key, by: number) => void await (by < 0 ? set(sum, `${column} > 0`, key, by) : beginAndSet(sum, key, by)),
    recount: (key: Key, total: number) => beginAndSet("recount(:amount)", key, total),
  };
}
