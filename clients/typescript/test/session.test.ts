// The session token.

import assert from "node:assert/strict";
import { cpSync, rmSync } from "node:fs";
import { join } from "node:path";

import { keepFollowing, type Live } from "../src/following.js";
import type { Tidewatch } from "../src/index.js";
import { Session } from "../src/session.js";
import { add, failureOf, next, test } from "./helpers.js";
import { Replica } from "./replica.js";

test("answers that come in any order leave the latest receipt of each slot", async () => {
  const sent = "s1~log.0.5.a~lost.0.4.a";
  const answers = ["s1~lost.0.4.a~north.0.9.b~log.0.9.b", "s1~lost.0.4.a~south.0.10.c~log.0.10.c", "s1~lost.0.4.a~north.0.8.d~log.0.8.d", "s1~log.0.5.a", sent];
  for (let first = 0; first < answers.length; first++) {
    const session = new Session(sent);
    for (const answer of [...answers.slice(first), ...answers.slice(0, first)]) session.hear(sent, answer);
    assert.deepEqual(session.token.split("~").sort(), ["log.0.10.c", "north.0.9.b", "s1", "south.0.10.c"]);
  }
});

test("no receipt gives way to one that may not descend from it", async () => {
  for (const other of ["north.1.5.retry", "north.0.0.proposal"]) {
    for (const answers of [["north.0.9.write", other], [other, "north.0.9.write"], [`north.0.9.write~${other}`]]) {
      const session = new Session();
      for (const answer of answers) session.hear("", `s1~${answer}`);
      assert.deepEqual(session.token.split("~").sort(), ["north.0.9.write", other, "s1"].sort());
    }
  }
});

test("reads at many replicas do not push a write out", async (t) => {
  const a = await Replica.found(t);
  await a.db.execute(add, [1, "rope"]);
  const receipts = a.db.session.split("~").slice(1), session = new Session(a.db.session);
  const ofLog = receipts.reduce((shorter, other) => other.length < shorter.length ? other : shorter);
  for (let replica = 0; replica < 60; replica++) session.hear("", `s1~${replica}${ofLog}`);
  assert.equal(receipts.length, 2);
  assert.ok(session.token.length <= 3000 && session.token.includes(receipts.find((receipt) => receipt !== ofLog)!));
});

test("six hundred writes at once leave a token that a replica takes", async () => {
  const session = new Session();
  for (let group = 0; group < 600; group++) session.hear("", `s1~${group}.0.${group}.${"x".repeat(100)}`);
  assert.ok(session.token.length <= 3000 && session.token.includes("~599.0.599."));
});

test("a client is told once of a write that is lost with a disk, also by a live query", async (t) => {
  const a = await Replica.found(t), backup = `${a.dir}.backup`;
  await a.kill("SIGTERM");
  cpSync(a.dir, backup, { recursive: true });
  await a.start();
  await Promise.all([a.db.execute(add, [1, "rope"]), a.db.execute(add, [2, "cots"])]);
  const { session } = a.db;
  await a.kill("SIGTERM");
  rmSync(a.dir, { recursive: true });
  cpSync(backup, a.dir, { recursive: true, filter: (path) => path !== join(backup, "lock") });
  await a.start("--accept-old-disk");

  const firstCalls = [(db: Tidewatch) => db.execute(add, [1, "rope"]), (db: Tidewatch) => next(db.subscribe("SELECT * FROM items"))];
  for (const firstCall of firstCalls) {
    const db = await a.client({ session });
    const { code, maybeSaved } = await failureOf(firstCall(db));
    assert.deepEqual([code, maybeSaved], ["lost_write", false]);
    assert.deepEqual((await db.query("SELECT * FROM items")).rows, []);
  }

  const stop = new AbortController(), shown: Live<unknown>[] = [];
  await keepFollowing(await a.client({ session }), "SELECT * FROM items", undefined, { signal: stop.signal }, (live) => {
    if (shown.push(live) === 2) stop.abort();
  });
  assert.deepEqual(shown.map(({ error, synced }) => [error?.code, synced]), [["lost_write", undefined], ["lost_write", false]], "a hook keeps the word beside its answer");
});
