import { Tidewatch } from "./client.js";
import { TidewatchError } from "./errors.js";
import { classify, type Connection, failure } from "./transport.js";

export * from "./index.js";

export interface SignInOptions extends Omit<Connection, "url" | "token"> {
  /**
   * Stays signed in after the tab is closed, for as long as the replica runs.
   * A new tab then needs no new link. It is off because the browser keeps the token for whoever uses it next. Set it
   * on a personal device. The gain was not measured. See journal/console.md.
   */
  remember?: boolean;
  /**
   * The origins that a link may name as the API's, such as `http://192.0.2.7:7401`. A page that a replica
   * serves needs none. Any other page must list its API, since anyone can make a link.
   */
  apis?: string[];
}

const storageKey = "tidewatch.connection";

/** Trades a one-time login code for a token. `signIn` does this for an app. */
export async function redeem(url: string, code: string): Promise<string> {
  const response = await fetch(new URL("/login", url), { method: "POST", body: JSON.stringify({ code }) })
    .catch((cause) => Promise.reject(classify(cause)));
  const answer = await response.json().catch(() => undefined);
  if (!answer?.token) throw failure(answer, `the status ${response.status}`);
  return answer.token;
}

async function isReplica(origin: string): Promise<boolean> {
  if (!origin.startsWith("http")) return false;
  const response = await fetch(new URL("/readyz", origin)).catch((cause) => Promise.reject(classify(cause)));
  const answer = await response.json().catch(() => null);
  return answer?.ready === true || typeof answer?.error?.code === "string";
}

/** Says where to redeem a link's code. Anyone can make a link, so the API that it names is only a claim. */
async function apiOf(link: URLSearchParams, apis?: string[]): Promise<string> {
  const named = link.get("api");
  if (named === null) return location.origin;
  const url = new URL(named);
  if (apis?.some((api) => new URL(api).origin === url.origin)) return url.origin;
  if (await isReplica(location.origin)) return location.origin;
  throw new TidewatchError("forbidden", `this link leads to ${url.origin}, which the app does not list in signIn({ apis })`);
}

/** Works out the login code that a page's secret gives for one run of the replica. */
async function codeFor(secret: string, run: string): Promise<string> {
  const bytes = (text: string) => new TextEncoder().encode(text);
  const key = await crypto.subtle.importKey("raw", bytes(secret), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const mac = new Uint8Array(await crypto.subtle.sign("HMAC", key, bytes(run)));
  return Array.from(mac, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/**
 * Returns a fetch that signs in again when the replica has restarted. What is stored ends with the run,
 * since whoever has the port next can read it. The secret that lasts is only in memory, and is never sent.
 */
async function staySignedIn(storage: Storage, url: string, token: string, send: typeof fetch): Promise<typeof fetch> {
  const withToken: typeof fetch = (input, init) => {
    const headers = new Headers(init?.headers);
    headers.set("Authorization", `Bearer ${token}`);
    return send(input, { ...init, headers });
  };
  let secret: string | undefined, fetching: Promise<void> | undefined;
  const fetchSecret = () => fetching ??= withToken(new URL("/v1/logins/secret", url), { method: "POST", signal: AbortSignal.timeout(2000) })
    .then(async (response) => void (secret = (await response.json()).secret))
    .catch(() => {}) // It is tried again after the next call that succeeds.
    .finally(() => fetching = undefined);
  await fetchSecret();
  return async (input, init) => {
    const response = await withToken(input, init), run = response.headers.get("Tidewatch-Run");
    if (response.ok && !secret) void fetchSecret();
    // A browser has crypto.subtle only on loopback or with TLS.
    if (response.status !== 401 || !run || !secret || !globalThis.crypto?.subtle) return response;
    await response.body?.cancel();
    token = await redeem(url, await codeFor(secret, run));
    storage.setItem(storageKey, JSON.stringify({ url, token }));
    return withToken(input, init);
  };
}

/**
 * Connects a page that was opened by the link from `tidewatch app`. It trades the
 * link's one-time code for a token, and keeps that for reloads.
 */
export async function signIn({ remember, apis, ...options }: SignInOptions = {}): Promise<Tidewatch> {
  const storage = remember ? localStorage : sessionStorage;
  const link = new URLSearchParams(location.hash.slice(1)), code = link.get("code");
  // A link that is pasted into the app's own tab changes only the fragment.
  addEventListener("hashchange", () => location.hash.startsWith("#code=") && location.reload());
  if (code) {
    history.replaceState(null, "", location.pathname + location.search);
    try {
      const url = await apiOf(link, apis);
      storage.setItem(storageKey, JSON.stringify({ url, token: await redeem(url, code) }));
    } catch (error) {
      if (!storage.getItem(storageKey)) throw error; // a used link, opened again, does not sign anyone out
    }
  }
  const saved = storage.getItem(storageKey);
  if (!saved) throw new TidewatchError("unauthorized", "this page is not signed in; run tidewatch app, and open the link that it prints");
  const { url, token } = JSON.parse(saved);
  const send: typeof fetch = options.fetch ?? ((input, init) => fetch(input, init));
  return new Tidewatch({ ...options, url, token, fetch: await staySignedIn(storage, url, token, send) });
}
