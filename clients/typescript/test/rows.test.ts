// The stream of rows.

import assert from "node:assert/strict";

import type { RowEvent } from "../src/index.js";
import { add, failureOf, next, test } from "./helpers.js";
import { Replica } from "./replica.js";

/** Reads on to a mark that follows some change, and gives the events before that. */
async function untilMark(stream: AsyncGenerator<RowEvent, void>) {
  const events: unknown[] = [];
  for (;;) {
    const event = await next(stream);
    if (event.kind !== "mark") events.push("table" in event ? { ...event, table: event.table.name } : event);
    else if (events.length > 0) return { events, resume: event.mark.resume };
  }
}

test("a stream of rows begins with all of them, and goes on after the replica is killed", async (t) => {
  const a = await Replica.found(t), large = 2n ** 60n;
  await a.db.execute("INSERT INTO items (org, id, photo) VALUES ('north', ?, x'01')", [large]);
  const stream = a.db.rows({ tables: ["items", "ITEMS"] });
  const row = { org: "north", id: large, name: null, weight: null, photo: new Uint8Array([1]), stock: 0 };
  const first = await untilMark(stream);
  assert.deepEqual(first.events, [{ kind: "reset" }, { kind: "create", table: "items" }, { kind: "insert", table: "items", rows: [row] }]);

  await a.db.execute("UPDATE items SET name = 'rope'");
  assert.deepEqual((await untilMark(stream)).events, [{ kind: "update", table: "items", rows: [{ ...row, name: "rope" }] }]);

  await a.kill();
  await a.start();
  await a.db.execute("DELETE FROM items");
  const deleted = [{ kind: "resumed" }, { kind: "delete", table: "items", keys: [{ org: "north", id: large }] }];
  assert.deepEqual((await untilMark(stream)).events, deleted);
  await stream.return();

  const later = a.db.rows({ tables: ["items"], after: first.resume });
  assert.deepEqual((await untilMark(later)).events, deleted);
  await later.return();
});

test("a stream of rows that cannot resume is refused", async (t) => {
  const [a, b] = await Promise.all([Replica.found(t), Replica.found(t)]);
  await a.db.execute(add, [1, "rope"]);
  const stream = a.db.rows();
  const { resume } = await untilMark(stream);
  await stream.return();
  assert.equal((await failureOf(b.db.rows({ after: resume }).next())).code, "not_found");
});
