import assert from "node:assert/strict";
import { setMaxListeners } from "node:events";
import { cpSync, renameSync, rmSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import { type Change, fromSQLTime, real, Tidewatch, toSQLTime } from "../src/index.js";
import { add, failureOf, next, nextRows, restock, stock, test } from "./helpers.js";
import { Replica, schema } from "./replica.js";

test("every kind of value reaches another replica unchanged", async (t) => {
  const a = await Replica.found(t), b = await a.enrol();
  const rows = [
    { id: -(2n ** 63n), name: "", weight: 2 ** 60, photo: new Uint8Array() },
    { id: 7, name: null, weight: 2, photo: null },
    { id: 2n ** 63n - 1n, name: '"12345678901234567890" 🌊\n', weight: 0.1 + 0.2, photo: Uint8Array.from({ length: 20_000 }, (_, i) => i) },
  ];
  const sql = "INSERT INTO items (org, id, name, weight, photo) VALUES ('north', :id, :name, :weight, :photo)";
  const { op, rows_affected } = await a.db.transaction(rows.map((params) => ({ sql, params })));
  assert.equal(rows_affected, 3);
  assert.deepEqual((await b.db.query("SELECT id, name, weight, photo FROM items ORDER BY id", [], { after: op! })).rows, rows);
  assert.deepEqual((await b.db.query("SELECT 7 / ? AS whole, 7 / ? AS half, ? AS yes", [2, real(2), true])).rows, [{ whole: 3, half: 3.5, yes: 1 }]);
  assert.equal((await b.db.history("items", ["north", 2n ** 63n - 1n]))[0]?.op, op);
});

test("errors have codes, and a refusal is not retried", async (t) => {
  const a = await Replica.found(t), b = await a.enrol();
  await b.db.execute(add, [1, "rope"]);
  const db = await b.client({ onRetry: (error) => assert.fail(error) });
  const calls = {
    syntax: () => db.query("SELEC"),
    constraint: () => db.execute(add, [1, "rope"]),
    forbidden: () => db.execute("INSERT INTO items (org, id) VALUES ('south', 1)"),
    not_found: () => db.op("0".repeat(64)),
    bad_request: () => db.execute(add, [2n ** 64n, "rope"]),
    unauthorized: () => new Tidewatch({ url: b.url, token: "wrong" }).status(),
    aborted: () => db.status({ signal: AbortSignal.abort() }),
  };
  for (const [code, call] of Object.entries(calls)) {
    const error = await failureOf(call());
    assert.deepEqual([error.code, error.maybeSaved], [code, false]);
  }
  assert.equal((await failureOf(db.subscribe("SELECT * FROM nothing").next())).code, "syntax");
  assert.ok(!inspect(db, { depth: null, showHidden: true }).includes(b.token));
});

test("a write whose answer is lost in a crash is saved once", async (t) => {
  const a = await Replica.found(t);
  await a.db.execute(add, [1, "rope"]);
  let tries = 0;
  const db = await a.client({
    async fetch(url, init) {
      const response = await fetch(url, init);
      if (tries++ > 0) return response;
      await a.kill();
      await a.start();
      throw new TypeError("the answer was lost");
    },
  });
  assert.equal((await db.execute(restock)).rows_affected, 1);
  assert.ok(tries > 1);
  assert.equal(await stock(a.db), 1);
});

test("a replacement whose answer is lost still gives its ticket", async (t) => {
  const a = await Replica.found(t), lost = await a.enrol();
  let tries = 0;
  const db = await a.client({
    async fetch(url, init) {
      const response = await fetch(url, init);
      if (String(url).endsWith("/v1/replacements") && tries++ === 0) throw new TypeError("the answer was lost");
      return response;
    },
  });
  const replaced = await db.replace({ key: (await lost.db.status()).key, keep_all: true });
  assert.equal(tries, 2);
  assert.deepEqual((await db.tickets()).filter((ticket) => ticket.status === "open").map((ticket) => ticket.id), [replaced.id]);
});

test("a write that is given up says that it may be saved, and can be repeated", async (t) => {
  const a = await Replica.found(t);
  await a.db.execute(add, [1, "rope"]);
  let tries = 0;
  const db = await a.client({
    async fetch(url, init) {
      const headers = new Headers(init?.headers);
      headers.delete("Authorization");
      if (tries++ > 0) return fetch(url, { ...init, headers }); // refused, which says nothing of the first
      await fetch(url, init);
      throw new TypeError("the answer was lost");
    },
  });
  const { code, maybeSaved, requestId } = await failureOf(db.execute(restock));
  assert.deepEqual([code, maybeSaved], ["unauthorized", true]);
  await a.db.execute(restock, [], { requestId });
  assert.equal(await stock(a.db), 1);

  const impatient = await a.client({ retryForMs: 100 });
  await a.kill();
  assert.equal((await failureOf(impatient.status())).code, "unreachable");
});

test("the repeat of a write stays in doubt until the replica has looked its id up", async (t) => {
  const a = await Replica.found(t);
  await a.db.execute(add, [1, "rope"]);
  await a.db.execute(restock, [], { requestId: "saved" });
  for (const code of ["catching_up", "overloaded", "timeout", "unauthorized"]) {
    const refuse = async () => Response.json({ error: { code, message: "" } }, { status: 503 });
    const db = new Tidewatch({ url: a.url, token: a.token, retryForMs: 0, fetch: refuse });
    assert.equal((await failureOf(db.execute(restock, [], { requestId: "saved" }))).maybeSaved, true, code);
    assert.equal((await failureOf(db.topUp(a.key, { requestId: "saved" }))).maybeSaved, true, code);
    assert.equal((await failureOf(db.execute(restock))).maybeSaved, false, code);
  }
  const { code, maybeSaved } = await failureOf(a.db.execute(add, [1, "rope"], { requestId: "never saved" }));
  assert.deepEqual([code, maybeSaved], ["constraint", false]);
});

test("a live query outlasts a suspension of its replica that is longer than a statement may take", async (t) => {
  const a = await Replica.found(t);
  const live = a.db.subscribe(`WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT (SELECT 1 + total(id) FROM items))
    SELECT count(*) AS n FROM n`);
  t.after(() => live.return());
  await next(live);
  await a.db.execute(add, [1_000_000, "rope"]);
  await sleep(30); // so that the query is running
  await a.suspend(10_500);
  assert.deepEqual((await next(live)).rows, [{ n: 1_000_001 }]);
});

test("writes under repeated crashes all count, once each", async (t) => {
  const a = await Replica.found(t);
  await a.db.execute(add, [1, "rope"]);
  const db = await a.client({ retryForMs: 100_000 });
  let saved = 0, crashes = 0;
  const writers = Array.from({ length: 8 }, async () => {
    while (crashes < 4) {
      await db.execute(restock);
      saved++;
    }
  });
  for (; crashes < 4; crashes++) {
    for (const goal = saved + 30; saved < goal;) await db.status();
    await a.kill();
    await a.start();
  }
  await Promise.all(writers);
  assert.equal(await stock(db), saved);
});

for (const signal of ["SIGKILL", "SIGTERM"] as const) {
  test(`a live query carries on after ${signal}, with what it missed`, async (t) => {
    const a = await Replica.found(t), b = await a.enrol();
    const stop = new AbortController();
    t.after(() => stop.abort());
    const [rope, tent, pump] = ["rope", "tent", "pump"].map((name) => ({ name }));
    const live = b.db.subscribe<{ name: string }>("SELECT name FROM items", [], { signal: stop.signal });
    const expect = async (want: object) => {
      const { rows, added, removed } = await nextRows(live);
      assert.deepEqual({ rows, added, removed }, want);
    };
    const first = await next(live);
    assert.deepEqual([first.rows, first.added, first.removed], [[], [], []]);
    await a.db.execute("INSERT INTO items (org, id, name) VALUES ('north', 1, 'rope'), ('north', 2, 'rope'), ('north', 3, 'rope')");
    await expect({ rows: [rope, rope, rope], added: [rope, rope, rope], removed: [] });
    await a.db.execute("UPDATE items SET name = 'tent' WHERE id = 3");
    await expect({ rows: [rope, rope, tent], added: [tent], removed: [rope] });

    await b.kill(signal);
    const { rows, synced, error } = await nextRows(live);
    assert.deepEqual({ rows, synced, hasError: error !== undefined }, { rows: [rope, rope, tent], synced: false, hasError: true });
    const resumed = expect({ rows: [rope, pump, tent], added: [pump], removed: [rope] });
    await a.db.execute("UPDATE items SET name = 'pump' WHERE id = 2");
    await b.start();
    await resumed;

    const waiting = live.next();
    stop.abort();
    assert.equal((await waiting).done, true);
  });
}

test("columns of one name are never merged", async (t) => {
  const a = await Replica.found(t);
  await a.db.transaction([{ sql: add, params: [1, "rope"] }, { sql: add, params: [2, "tent"] }]);
  const join = "SELECT x.id, y.id FROM items x JOIN items y ON x.id < y.id";
  assert.match((await failureOf(a.db.query(join))).message, /two columns are named "id"/);
  assert.match((await failureOf(a.db.subscribe(join).next())).message, /two columns are named "id"/);
  assert.deepEqual((await a.db.query(join, [], { arrays: true })).rows, [[1, 2]]);
  for await (const { rows } of a.db.subscribe(join, [], { arrays: true })) {
    assert.deepEqual(rows, [[1, 2]]);
    break;
  }
});

test("a live query keeps its order, even by a column that it does not show", async (t) => {
  const a = await Replica.found(t);
  const live = a.db.subscribe<{ name: string }>("SELECT name FROM items ORDER BY stock DESC, name");
  t.after(() => live.return());
  const names = async () => (await next(live)).rows.map((row) => row.name).join();
  assert.equal(await names(), "");
  await a.db.execute(add, [1, "tent"]);
  assert.equal(await names(), "tent");
  await a.db.execute(add, [2, "rope"]);
  assert.equal(await names(), "rope,tent");
  await a.db.execute(`${restock} WHERE name = 'tent'`);
  assert.equal(await names(), "tent,rope");
});

test("a live query says which groups it covers", async (t) => {
  const a = await Replica.found(t, `
    CREATE ROLE member GRANTED BY founder;
    CREATE TABLE notes (org TEXT NOT NULL, id INTEGER NOT NULL, PRIMARY KEY (org, id)) PARTITION BY (org);`);
  const b = await a.enrol();
  const live = b.db.subscribe("SELECT org FROM notes ORDER BY org");
  t.after(() => live.return());
  assert.deepEqual((await next(live)).groups, ["north"]);
  await a.db.grant({ key: b.key, role: "member", scope: "south" });
  await a.db.execute("INSERT INTO notes VALUES ('south', 1)");
  const { rows, groups } = await nextRows(live);
  assert.deepEqual({ rows, groups }, { rows: [{ org: "south" }], groups: ["north", "south"] });
});

test("the replica hears of the device's conditions", async (t) => {
  const { db } = await Replica.found(t);
  await db.setConditions({ metered: true });
  await db.setConditions({ battery_low: false });
  const { metered, battery_low } = await db.status();
  assert.deepEqual({ metered, battery_low }, { metered: true, battery_low: false });
});

test("live queries share one connection, and neither a slow reader nor a bad query holds up the rest", async (t) => {
  const a = await Replica.found(t);
  let connections = 0;
  const db = await a.client({
    fetch(url, init) {
      if (String(url).endsWith("/v1/streams")) connections++;
      return fetch(url, init);
    },
  });
  const stop = new AbortController(), signal = stop.signal;
  t.after(() => stop.abort());
  setMaxListeners(0, signal);
  const queries = Array.from({ length: 200 }, (_, i) => db.subscribe("SELECT count(*) + ? AS n FROM items", [i], { signal }));
  const fates = db.fates(undefined, { signal });
  await Promise.all([...queries.map(next), next(fates)]);
  assert.equal((await failureOf(db.subscribe("SELEC").next())).code, "syntax");
  assert.equal((await failureOf(db.subscribe("SELECT ?", [NaN]).next())).code, "bad_request");

  for (const id of [1, 2, 3]) {
    const { op } = await db.execute(add, [id, "rope"]);
    assert.deepEqual((await next(queries[0]!)).rows, [{ n: id }]);
    assert.deepEqual((await next(fates)).changes.map((change) => change.op), [op]);
  }
  for (const [i, query] of queries.entries()) {
    while (i > 0 && (await next(query)).rows[0]?.n !== i + 3);
  }
  assert.equal(connections, 1);
});

test("a write is acknowledged once a peer has saved it", async (t) => {
  const a = await Replica.found(t);
  const { op } = await a.db.execute(add, [1, "rope"]);
  const acknowledged = a.db.acknowledged(op!);
  assert.equal((await a.db.status()).unacknowledged > 0, true);
  const b = await a.enrol();
  assert.deepEqual(await acknowledged, [b.key]);
});

/** Cuts a stream's connection in the middle of its nth line, where n grows with each connection. */
function choppy(): typeof fetch {
  let connections = 0;
  return async (url, init) => {
    const { body, headers } = await fetch(url, init);
    let lines = connections++;
    return new Response(body!.pipeThrough(new TransformStream<Uint8Array, Uint8Array>({
      transform(chunk, out) {
        const end = chunk.findIndex((byte) => byte === 10 && lines-- === 0);
        out.enqueue(end < 0 ? chunk : chunk.subarray(0, Math.max(0, end - 20)));
        if (end >= 0) out.terminate();
      },
    })), { headers });
  };
}

test("a theft is undone, and the change stream tells of it over a broken connection", async (t) => {
  const a = await Replica.found(t), b = await a.enrol();
  const ops: string[] = [];
  for (const id of [1, 2, 3, 4]) ops.push((await b.db.execute(add, [id, "rope"])).op!);
  const count = async (options = {}) => (await a.db.query("SELECT count(*) AS n FROM items", [], options)).rows[0]?.n;
  assert.equal(await count({ after: ops }), 4);

  const { position } = await a.db.status();
  const revoke = { key: b.key, keep_through: ops[0]! };
  assert.equal((await a.db.dryRun({ revoke })).cancelled, 3);
  assert.equal((await a.db.dryRun({ revoke: { key: b.key, since: new Date(Date.now() + 1000) } })).cancelled, 0);
  const revocation = (await a.db.revoke(revoke)).op!;
  assert.equal(await count(), 1);
  assert.equal(await count({ at: ops[3], from: ops[3] }), 4);
  assert.equal((await a.db.explain(ops[1]!)).by, revocation);
  const last = (await a.db.execute(restock)).op!;

  const read = async (db: Tidewatch) => {
    const changes: Change[] = [];
    for await (const change of db.changes(position)) if (changes.push(change) && change.op === last) break;
    return changes;
  };
  const whole = await read(a.db);
  assert.equal(whole.filter((c) => c.position === whole.find((c) => c.op === revocation)?.position).length, 4);
  assert.deepEqual(await read(await a.client({ fetch: choppy() })), whole);

  assert.equal((await a.db.dryRun({ withdraw: revocation })).revived, 3);
  await a.db.withdraw(revocation);
  assert.equal(await count(), 4);
});

for (const [name, later] of [["shorter", 1], ["longer", 9]] as const) {
  test(`fates and changes go on after a restore that leaves the log ${name}`, async (t) => {
    const a = await Replica.found(t), backup = `${a.dir}.backup`;
    await a.db.execute(add, [1, "rope"]);
    await a.kill("SIGTERM");
    cpSync(a.dir, backup, { recursive: true });
    await a.start();
    for (let i = 0; i < 4; i++) await a.db.execute(restock);

    const stop = new AbortController(), signal = stop.signal;
    t.after(() => stop.abort());
    let inReach = true, opened = () => {};
    const isOpen = new Promise<void>((resolve) => opened = resolve);
    const db = await a.client({
      async fetch(url, init) {
        if (!inReach) throw new TypeError("out of reach");
        const response = await fetch(url, init);
        if (String(url).includes("/v1/changes")) opened();
        return response;
      },
    });
    const fates = db.fates(undefined, { signal }), changes = db.changes((await db.status()).position, { signal });
    await next(fates);
    const firstChange = next(changes);
    await isOpen;

    inReach = false;
    await a.kill("SIGTERM");
    rmSync(a.dir, { recursive: true });
    renameSync(backup, a.dir);
    await a.start("--accept-old-disk");
    const ops: string[] = [];
    for (let i = 0; i < later; i++) ops.push((await a.db.execute(add, [i + 2, "tent"])).op!);
    inReach = true;

    const told = [(await firstChange).op], fated: string[] = [];
    while (!told.includes(ops.at(-1)!)) told.push((await next(changes)).op);
    while (!fated.includes(ops.at(-1)!)) fated.push(...(await next(fates)).changes.map((change) => change.op));
    assert.deepEqual([told.slice(-later), fated.slice(-later)], [ops, ops]);
  });
}

test("the schema, the log, invites and peers", async (t) => {
  const a = await Replica.found(t), b = await a.enrol();
  const wider = `${schema} CREATE TABLE notes (id TEXT NOT NULL, PRIMARY KEY (id));`;
  assert.equal((await a.db.dryRun({ schema: wider })).steps?.length, 1);
  await a.db.migrate(wider);
  assert.match(await a.db.schema(), /notes/);
  assert.deepEqual((await a.db.catalog()).tables.map((table) => table.key), [["org", "id"], ["id"]]);

  await a.db.execute(add, [1, "rope"]);
  await Promise.all(Array.from({ length: 60 }, () => a.db.execute(restock)));
  let entries = 0;
  for await (const _ of a.db.log({ table: "items", row: ["north", 1] })) entries++;
  assert.equal(entries, 61);

  await a.db.rename(b.key, "Vera Lind");
  assert.deepEqual((await a.db.named("vera")).map((device) => [device.key, device.named_by]), [[b.key, a.key]]);
  assert.match((await failureOf(a.db.topUp(b.key))).message, /no allowance/);
  await a.db.voidTicket((await a.db.invite({ role: "member", scope: "north", uses: 3 })).id);
  assert.equal((await a.db.tickets())[0]?.status, "void");
  assert.match((await a.db.invite({ role: "member", scope: "north" })).ticket, /^tw4/);

  assert.equal((await failureOf(b.db.dropGroup("north"))).code, "not_found");
  await b.db.dropPeer(a.key);
  await b.db.dropPeer(a.key);
  const { op } = await a.db.execute(restock);
  await b.db.addPeer((await a.db.status()).addrs[0]!);
  await b.db.query("SELECT 1", [], { after: op! });
});

test("a migration undoes no change that came after the schema was read", async (t) => {
  const a = await Replica.found(t), other = await a.client();
  const guard = "CREATE INDEX by_name ON items (name);", notes = "CREATE TABLE notes (id TEXT PRIMARY KEY);";
  const read = await a.db.schema();
  await other.migrate(read + guard);
  assert.equal((await failureOf(a.db.migrate(read + notes))).code, "constraint");
  await a.db.migrate(await a.db.schema() + notes);
  assert.match(await a.db.schema(), /by_name/);
});

test("a stranded write is told to its writer, listed and applied", async (t) => {
  const a = await Replica.found(t), b = await a.enrol();
  const { op } = await a.db.execute(add, [1, "water"]);
  await b.db.query("SELECT 1", [], { after: op! });
  await b.db.setPaused(true);
  const changes = b.db.changes((await b.db.status()).position);
  const delivery = await b.db.execute(restock);
  await a.db.transaction([{ sql: "DELETE FROM items" }, { sql: add, params: [2, "water"] }]);
  await b.db.setPaused(false);
  let change = await next(changes);
  while (!change.conflict) change = await next(changes);
  await changes.return();

  const [conflict] = await a.db.conflicts({ after: delivery.op! });
  assert.deepEqual([conflict?.id, conflict?.kind, conflict?.key, conflict?.amounts], [change.conflict, change.kind, ["north", 1], { stock: 1 }]);
  await a.db.settle({ conflict: conflict!.id, decision: "apply", row: ["north", 2] });
  assert.equal(await stock(a.db), 1);
  assert.deepEqual(await a.db.conflicts(), []);
});

test("a conflict may have written columns that are called blob and bigint", async (t) => {
  const a = await Replica.found(t, schema.replace("photo BLOB", "blob BLOB, bigint INTEGER")), b = await a.enrol();
  await b.db.query("SELECT 1", [], { after: (await a.db.execute(add, [1, "water"])).op! });
  await b.db.setPaused(true);
  const written = { blob: Uint8Array.of(1, 2), bigint: 2n ** 62n };
  const { op } = await b.db.execute("UPDATE items SET blob = :blob, bigint = :bigint", written);
  await a.db.execute("DELETE FROM items");
  await b.db.setPaused(false);
  assert.deepEqual((await a.db.conflicts({ after: op! }))[0]?.written, written);
});

test("a time compares with SQLite's own, and reads back in any zone", async (t) => {
  const zone = process.env.TZ ?? "UTC";
  t.after(() => process.env.TZ = zone);
  process.env.TZ = "America/Los_Angeles";
  const { db } = await Replica.found(t), noon = Date.UTC(2027, 0, 9, 12);
  assert.equal(fromSQLTime("0001-01-01 01:00:00+01:00").toISOString(), "0001-01-01T00:00:00.000Z");
  for (const shiftMs of [-60_000, -1, 0, 1, 60_000]) {
    const at = new Date(noon + shiftMs), sql = "SELECT (:at > noon) - (:at < noon) AS sign FROM (SELECT datetime('2027-01-09 12:00') AS noon)";
    assert.deepEqual((await db.query(sql, [toSQLTime(at)])).rows, [{ sign: Math.sign(shiftMs) }]);
    for (const text of [toSQLTime(at), at.toISOString()]) assert.deepEqual(fromSQLTime(text), at);
    for (const params of [[at], { at }]) assert.equal((await failureOf(db.query(sql, params as never))).code, "bad_request");
  }
});

test("a photo reaches another replica, and is never served as a page", async (t) => {
  const a = await Replica.found(t, schema.replace("photo BLOB", "photo ERASABLE TEXT")), b = await a.enrol();
  const page = "<script>alert(1)</script>".repeat(9000);
  const handle = await a.db.putValue(page);
  assert.deepEqual(await a.db.valueInfo(handle), { size: page.length, received: page.length, sent: 0, here: true, shared: false });
  const { op } = await a.db.execute("INSERT INTO items (org, id, photo) VALUES ('north', 1, ?)", [handle]);
  await b.db.query("SELECT 1", [], { after: op! });
  assert.equal(await (await b.db.getValue(handle, { onProgress: ({ size }) => assert.equal(size, page.length) })).text(), page);

  const { headers } = await fetch(`${b.url}/v1/values/${handle}`, { method: "HEAD", headers: { Authorization: `Bearer ${b.token}` } });
  assert.deepEqual(["Content-Type", "Content-Disposition", "X-Content-Type-Options"].map((name) => headers.get(name)), ["application/octet-stream", "attachment", "nosniff"]);
  assert.equal((await failureOf(a.db.putValue(new Uint8Array((32 << 20) + 1)))).code, "too_large");
  assert.equal((await failureOf(a.db.putValue({ name: "Ana" } as never))).code, "bad_request");
  assert.equal((await failureOf(a.db.evictValue(handle))).code, "constraint");
});

test("a value for a role is read only with that role, and exported only on request", async (t) => {
  const a = await Replica.found(t, schema.replace("photo BLOB", "photo ERASABLE TEXT FOR founder")), b = await a.enrol();
  const handle = await b.db.putValue("insulin", { role: "founder" });
  const { op } = await b.db.execute("INSERT INTO items (org, id, photo) VALUES ('north', 1, ?)", [handle]);
  await a.db.query("SELECT 1", [], { after: op! });
  assert.equal(await (await a.db.getValue(handle)).text(), "insulin");
  assert.equal((await failureOf(b.db.getValue(handle))).code, "forbidden");
  assert.equal((await failureOf(a.db.exportOps())).code, "forbidden");
  assert.match(await (await a.db.exportOps({ confidential: true })).text(), /insulin/);
});

test("a leaver hands its photos over before it is wiped", async (t) => {
  const a = await Replica.found(t, schema.replace("photo BLOB", "photo ERASABLE TEXT")), b = await a.enrol();
  const { key } = await b.db.status(), keeper = (await a.db.status()).key, handle = await b.db.putValue("a photo");
  assert.deepEqual(await b.db.releaseValues({ to: [keeper] }), { released: 0, kept: 0 });
  assert.equal((await failureOf(b.db.dropGroup("north", { to: [keeper, keeper], abandon_values: false }))).code, "not_found");
  assert.equal((await a.db.askToHandOver(key)).may_wipe, false);
  assert.equal((await failureOf(a.db.wipe({ abandon_values: true, abandon_writes: true }))).code, "constraint");
  await a.db.revoke({ key, keep_all: true });
  await b.db.wipe({ to: [keeper] });
  assert.equal(await (await a.db.getValue(handle)).text(), "a photo");
});
