import assert from "node:assert/strict";
import { test as nodeTest, type TestContext } from "node:test";

import { type Tidewatch, TidewatchError, type Update } from "../src/index.js";

// The limit only keeps a failing test from hanging.
export const test = (name: string, body: (t: TestContext) => Promise<void>) => nodeTest(name, { timeout: 120_000 }, body);

export const add = "INSERT INTO items (org, id, name) VALUES ('north', ?, ?)";
export const restock = "UPDATE items SET stock = stock + 1";

export const stock = async (db: Tidewatch) => (await db.query<{ stock: number }>("SELECT stock FROM items")).rows[0]?.stock;

export async function next<T>(stream: AsyncGenerator<T, void>): Promise<T> {
  const { value } = await stream.next();
  assert.ok(value, "the stream ended");
  return value;
}

export async function failureOf(call: Promise<unknown>): Promise<TidewatchError> {
  const error = await call.then(() => "success", (error) => error);
  assert.ok(error instanceof TidewatchError, String(error));
  return error;
}

/** Is next for a replica whose peers come and go. It skips the updates that tell only of that. */
export async function nextRows<R>(live: AsyncGenerator<Update<R>, void>): Promise<Update<R>> {
  for (;;) {
    const update = await next(live);
    if (update.error || update.added.length + update.removed.length > 0) return update;
  }
}
