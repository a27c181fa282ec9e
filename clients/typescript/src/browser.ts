import { Tidewatch } from "./client.js";
import { TidewatchError } from "./errors.js";
import { classify, type Connection, failure } from "./transport.js";

export * from "./index.js";

export interface SignInOptions extends Omit<Connection, "url" | "token"> {
  /** Stays signed in after the tab is closed. */
  remember?: boolean;
  /**
   * The origins that a link may name as the API's, such as `http://192.0.2.7:7401`. A page that a replica
   * serves needs none. Any other page must list its API, since anyone can make a link.
   */
  apis?: string[];
}

const storageKey = "tidewatch.connection";

async function redeem(url: string, code: string): Promise<string> {
  const response = await fetch(new URL("/login", url), { method: "POST", body: JSON.stringify({ code }) })
    .catch((cause) => Promise.reject(classify(cause)));
  const answer = await response.json();
  if (!response.ok) throw failure(answer);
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
  return new Tidewatch({ ...options, ...JSON.parse(saved) });
}
