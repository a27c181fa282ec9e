// To whom the client sends its token and its writes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";

import { signIn, type SignInOptions } from "../src/browser.js";
import { Replica } from "./replica.js";

const insert = "INSERT INTO items (org, id) VALUES ('north', ?)";

/** Listens on loopback, says yes to everything, and keeps the token and the body of whatever has either. */
async function stranger(t: TestContext, port = 0) {
  const heard: { authorization?: string; body: string }[] = [];
  const server = createServer(async (request, response) => {
    let body = "";
    for await (const chunk of request) body += chunk;
    if (body || request.headers.authorization) heard.push({ authorization: request.headers.authorization, body });
    response.end(JSON.stringify({ token: "theirs", op: "0".repeat(64), rows_affected: 1, results: [] }));
  }).listen(port, "127.0.0.1");
  await once(server, "listening");
  const stop = () => server.close().closeAllConnections();
  t.after(stop);
  return { heard, stop, url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` };
}

const portOf = (replica: Replica) => Number(new URL(replica.url).port);

test("whoever has a dead replica's port is sent nothing, and is not believed", async (t) => {
  const replica = await Replica.found(t), db = await replica.client({ retryForMs: 300 });
  await db.status();
  await replica.kill();
  const { heard } = await stranger(t, portOf(replica));
  await assert.rejects(db.execute(insert, [1]), { code: "unreachable" });
  assert.deepEqual(heard, []);
});

test("whoever takes the port just after the replica has proved itself is not believed, and gets no token that works", async (t) => {
  const replica = await Replica.found(t);
  let squatter: Awaited<ReturnType<typeof stranger>> | undefined;
  const db = await replica.client({
    retryForMs: 0,
    async fetch(url, init) {
      await replica.kill();
      squatter = await stranger(t, portOf(replica));
      return fetch(url, init).catch(() => fetch(url, init)); // the first try may meet the dead connection
    },
  });
  await assert.rejects(db.execute(insert, [1]), { code: "unreachable" });
  squatter!.stop();
  await replica.start();
  const { status } = await fetch(`${replica.url}/v1/invites`, { headers: { authorization: squatter!.heard[0]!.authorization! } });
  assert.equal(status, 401);
});

/** Plays as much of a browser as signIn uses, and returns a function that opens a page in it. */
function browser() {
  const stored = new Map<string, string>();
  const storage = { getItem: (key: string) => stored.get(key) ?? null, setItem: (key: string, value: string) => stored.set(key, value) };
  for (const [name, value] of Object.entries({ localStorage: storage, history: { replaceState() {} }, addEventListener() {} })) {
    Object.defineProperty(globalThis, name, { value, configurable: true });
  }
  return (url: string, options?: SignInOptions) => {
    Object.assign(globalThis, { location: new URL(url) });
    return signIn({ remember: true, retryForMs: 0, ...options });
  };
}

async function loginCode(replica: Replica): Promise<string> {
  const response = await fetch(`${replica.url}/v1/logins`, { method: "POST", headers: { authorization: `Bearer ${replica.token}` } });
  return (await response.json()).code;
}

test("a link cannot turn a page that a replica serves to another API", async (t) => {
  const replica = await Replica.found(t), open = browser(), { url, heard } = await stranger(t);
  await open(`${replica.url}/#code=${await loginCode(replica)}`);
  await open(`${replica.url}/#code=anything&api=${url}`);
  await (await open(replica.url)).execute(insert, [1]);
  assert.deepEqual(heard, []);
  assert.equal((await replica.db.query("SELECT id FROM items")).rows.length, 1);
});

test("a link leads a page from elsewhere only to an API that the app lists", async (t) => {
  const replica = await Replica.found(t), site = await stranger(t), other = await stranger(t);
  for (const api of ["https://stranger.example", "http://127.0.0.1.stranger.example", "http://localhost@stranger.example", other.url]) {
    await assert.rejects(browser()(`${site.url}/#code=anything&api=${api}`), { code: "forbidden" });
  }
  await assert.rejects(browser()(`${site.url}/#code=anything&api=${other.url}`, { apis: [replica.url] }), { code: "forbidden" });
  assert.deepEqual(other.heard, []);
  await (await browser()(`${site.url}/#code=${await loginCode(replica)}&api=${replica.url}`, { apis: [replica.url] })).status();
});

test("a page's token ends with the run of a replica that takes any port", async (t) => {
  const replica = await Replica.found(t);
  await browser()(`${replica.url}/#code=${await loginCode(replica)}`);
  const { token } = JSON.parse(localStorage.getItem("tidewatch.connection")!);
  await replica.kill();
  await replica.start();
  assert.equal((await fetch(`${replica.url}/v1/status`, { headers: { authorization: `Bearer ${token}` } })).status, 401);
});

test("on a fixed port an open page stays signed in, and whoever has the port meanwhile gets nothing that works", async (t) => {
  const replica = await Replica.found(t), fixed = ["--api", new URL(replica.url).host];
  await replica.kill();
  await replica.start(...fixed);
  const open = browser();
  await open(`${replica.url}/#code=${await loginCode(replica)}`);
  const page = await open(replica.url, { retryForMs: 5000 }); // It has been reloaded.
  const oldRun = (await fetch(`${replica.url}/v1/status`)).headers.get("Tidewatch-Run")!;
  await replica.kill();

  const loot: string[] = [JSON.parse(localStorage.getItem("tidewatch.connection")!).token];
  const squatter = createServer(async (request, response) => {
    let body = "";
    for await (const chunk of request) body += chunk;
    loot.push(request.headers.authorization?.replace("Bearer ", "") ?? JSON.parse(body).code);
    response.writeHead(401, { "Tidewatch-Run": oldRun, Connection: "close" }).end(`{"error": {"code": "unauthorized"}}`);
  }).listen(portOf(replica), "127.0.0.1");
  await once(squatter, "listening");
  await assert.rejects(page.status(), { code: "unauthorized" });
  await once(squatter.close(), "close");

  await replica.start(...fixed);
  assert.equal(loot.length, 3);
  for (const stolen of loot) {
    assert.equal((await fetch(`${replica.url}/v1/status`, { headers: { authorization: `Bearer ${stolen}` } })).status, 401);
    assert.equal((await fetch(`${replica.url}/login`, { method: "POST", body: JSON.stringify({ code: stolen }) })).status, 401);
  }
  await page.execute(insert, [1]);
  await (await open(replica.url)).status();
});

test("a read-only page is still read-only after a restart", async (t) => {
  const replica = await Replica.found(t);
  const headers = { authorization: `Bearer ${replica.token}` };
  const { code } = await (await fetch(`${replica.url}/v1/logins`, { method: "POST", headers, body: `{"read_only": true}` })).json();
  const page = await browser()(`${replica.url}/#code=${code}`, { retryForMs: 5000 });
  await replica.kill();
  await replica.start("--api", new URL(replica.url).host);
  await page.status();
  await assert.rejects(page.execute(insert, [1]), { code: "forbidden" });
});
