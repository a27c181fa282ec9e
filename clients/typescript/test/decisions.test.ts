import assert from "node:assert/strict";

import { failureOf, test } from "./helpers.js";
import { Replica } from "./replica.js";

const schema = `
  CREATE ROLE decider GRANTED BY founder;
  CREATE ROLE member GRANTED BY founder;
  CREATE TABLE beds (org TEXT, id INTEGER, guest TEXT, PRIMARY KEY (org, id)) DECIDED BY decider IN (org);
  CREATE PROCEDURE book (bed INTEGER) FOR member BEGIN
    SELECT RAISE(ABORT, 'taken') FROM beds WHERE org = :org AND id = :bed;
    INSERT INTO beds VALUES (:org, :bed, :caller);
  END;`;

test("of two calls for one bed, one is confirmed", async (t) => {
  const a = await Replica.found(t, schema), b = await a.enrol(), c = await a.enrol();
  const bed = 2n ** 62n + 1n, waitMs = 60_000;
  const early = await c.db.call("book", "north", { bed }, { waitMs: 0 });
  assert.equal(early.state, "pending");

  assert.deepEqual(await a.db.appoint({ group: "north", decider: b.key, witness: c.key }), { term: 1, revoked: [] });
  assert.deepEqual(await c.db.call("book", "north", { bed }, { id: early.id, waitMs }), { id: early.id, state: "confirmed" });
  const { state, reason } = await a.db.call("book", "north", { bed }, { waitMs });
  assert.deepEqual([state, reason], ["refused", "taken"]);
  assert.deepEqual((await a.db.query("SELECT id, guest FROM beds")).rows, [{ id: bed, guest: c.key }]);
  assert.deepEqual(await a.db.verifyDecisions("north"), { ok: true, decisions: 2, undecided: 0, problems: [] });

  const refusal = await failureOf(a.db.call("book", "north", { bed: "any" }));
  assert.deepEqual([refusal.code, refusal.maybeSaved], ["bad_request", false]);
});
