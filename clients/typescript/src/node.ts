import { createHmac, randomUUID } from "node:crypto";
import { access, readFile } from "node:fs/promises";
import { join } from "node:path";

import { Tidewatch } from "./client.js";
import type { Connection } from "./transport.js";

/** Sends a request with a challenge, and fails unless the answer is from the server that knows the secret. */
async function proven(send: typeof fetch, url: URL, init: RequestInit, secret: string): Promise<Response> {
  const challenge = randomUUID(), headers = new Headers(init.headers);
  headers.set("Tidewatch-Challenge", challenge);
  const response = await send(url, { ...init, headers });
  if (response.headers.get("Tidewatch-Proof") === createHmac("sha256", secret).update(challenge).digest("hex")) return response;
  await response.body?.cancel();
  throw new Error(`another program has ${url.host} now`);
}

/**
 * Connects to the `tidewatch serve` that runs on a folder. The address is read
 * anew for each try, so the client follows a restart to another port.
 */
export async function fromFolder(dir: string, { fetch: send = fetch, ...options }: Omit<Connection, "url" | "token"> = {}): Promise<Tidewatch> {
  await access(join(dir, "api-token")); // a folder that was never served fails now, and not after every retry

  // A crash leaves the address behind, and any user of the machine may then listen there. So the
  // listener proves itself before it is sent anything, and again in its answer, in case it has changed meanwhile.
  async function sendToRun(target: string | URL | Request, init: RequestInit = {}): Promise<Response> {
    const [addr, token, secret] = (await readFile(join(dir, "api-run"), "utf8")).trim().split(" ");
    const { pathname, search } = new URL(String(target)), base = `http://${addr}`;
    await proven(fetch, new URL("/readyz", base), { signal: init.signal, redirect: "manual" }, secret!).then((probe) => probe.arrayBuffer());
    const headers = new Headers(init.headers);
    headers.set("Authorization", `Bearer ${token}`);
    return proven(send, new URL(pathname + search, base), { ...init, headers }, secret!);
  }
  // The address and the token must come from one reading of the file, so sendToRun fills in both.
  return new Tidewatch({ ...options, url: "http://localhost", token: "", fetch: sendToRun });
}
