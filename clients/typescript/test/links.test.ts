// What the client makes of links that break, go silent or lead through a gateway.

import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { setImmediate } from "node:timers/promises";

import { Tidewatch } from "../src/index.js";
import { add, failureOf, next, restock, stock, test } from "./helpers.js";
import { Replica, schema } from "./replica.js";

test("a gateway's JSON is not taken for the replica's refusal", async (t) => {
  const a = await Replica.found(t);
  await a.db.execute(add, [1, "rope"]);
  const errors: [number, unknown][] = [
    [502, "Bad Gateway"], [502, { code: 502, message: "Bad Gateway" }], [502, { code: "bad_gateway" }], [502, null],
    [504, { code: "timeout" }], [408, { code: "timeout" }], [502, { code: "not_found" }], [200, "Bad Gateway"],
  ];
  for (const [status, error] of errors) {
    const loseAnswer: typeof fetch = (url, init) => fetch(url, init).then(() => Response.json({ error }, { status }));
    const db = new Tidewatch({ url: a.url, token: a.token, retryForMs: 100, fetch: loseAnswer });
    const { code, maybeSaved } = await failureOf(db.execute(restock));
    assert.deepEqual([code, maybeSaved], ["unreachable", true]);
    assert.equal((await failureOf(db.importOps(await a.db.exportOps()))).maybeSaved, true);
  }
  assert.equal(await stock(a.db), errors.length);
});

test("calls that carry files are retried", async (t) => {
  const a = await Replica.found(t, schema.replace("photo BLOB", "photo ERASABLE TEXT"));
  const handle = await a.db.putValue("a photo");
  let tries = 0;
  const db = await a.client({ fetch: (url, init) => tries++ % 2 ? fetch(url, init) : Promise.reject(new TypeError("it is restarting")) });
  assert.equal(await (await db.getValue(handle)).text(), "a photo");
  assert.equal((await db.importOps(await db.exportOps())).refused, 0);
});

/** A replica that answers one live query and one change, and whose connections then die unclosed and ignore their signals. */
function silentReplica() {
  const streams: ReadableStreamDefaultController[] = [], seen = { closed: 0 };
  const send = (line: object) => streams.at(-1)!.enqueue(new TextEncoder().encode(`${JSON.stringify(line)}\n`));
  const answer: typeof fetch = async (url, init) => {
    const { pathname } = new URL(String(url));
    if (pathname.startsWith("/v1/streams/")) {
      send({ id: JSON.parse(String(init?.body)).open[0].id, event: "rows", data: { columns: ["connection"], rows: [[streams.length]], synced: true } });
      return Response.json({});
    }
    const body = new ReadableStream({ start: (stream) => void streams.push(stream), cancel: () => void seen.closed++ });
    send(pathname === "/v1/streams" ? { stream: "s" } : { position: 1 });
    return new Response(body);
  };
  return { db: new Tidewatch({ url: "http://localhost", token: "", retryForMs: 0, fetch: answer }), seen };
}

test("a live query says that its link has gone silent and reconnects, and a call ends", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  async function hurry<T>(outcome: Promise<T>): Promise<T> {
    let isOver = false;
    void outcome.finally(() => isOver = true);
    for (let seconds = 0; !isOver; seconds++) {
      assert.ok(seconds < 3600, "an hour has passed");
      await setImmediate();
      t.mock.timers.tick(1000);
    }
    return outcome;
  }
  const { db } = silentReplica(), live = db.subscribe("SELECT 1");
  t.after(() => live.return());
  for (const want of [[1, true, undefined], [1, false, "unreachable"], [2, true, undefined]]) {
    const { rows, synced, error } = await hurry(next(live));
    assert.deepEqual([rows[0]?.connection, synced, error?.code], want);
  }
  const { code, maybeSaved } = await hurry(failureOf(silentReplica().db.execute(restock)));
  assert.deepEqual([code, maybeSaved], ["unreachable", true]);
});

test("a stream is closed although fetch has lost hold of its signal", async () => {
  const { db, seen } = silentReplica(), stop = new AbortController();
  for await (const _ of db.subscribe("SELECT 1")) break;
  await setImmediate();
  assert.equal(seen.closed, 1);
  const changes = db.changes(0, { signal: stop.signal });
  await next(changes);
  const waiting = changes.next();
  await setImmediate();
  stop.abort();
  assert.deepEqual([(await waiting).done, seen.closed], [true, 2]);
});

test("one live query too many is refused, and disturbs no other", async (t) => {
  const a = await Replica.found(t), retried: string[] = [];
  const db = await a.client({ onRetry: ({ message }) => retried.push(message) });
  const stop = new AbortController(), signal = stop.signal;
  t.after(() => stop.abort());
  setMaxListeners(0, signal);
  await Promise.all(Array.from({ length: 4096 }, () => next(db.subscribe("SELECT 1", [], { signal }))));
  assert.equal((await failureOf(db.subscribe("SELECT 1", [], { signal }).next())).code, "too_large");
  assert.deepEqual(retried, []);
});
