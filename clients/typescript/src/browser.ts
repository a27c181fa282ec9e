import { Tidewatch } from "./client.js";
import { TidewatchError } from "./errors.js";
import { classify, type Connection, failure } from "./transport.js";

export * from "./index.js";

export interface SignInOptions extends Omit<Connection, "url" | "token"> {
  /** Stays signed in after the tab is closed. */
  remember?: boolean;
}

const storageKey = "tidewatch.connection";

async function redeem(url: string, code: string): Promise<string> {
  const response = await fetch(new URL("/login", url), { method: "POST", body: JSON.stringify({ code }) })
    .catch((cause) => Promise.reject(classify(cause)));
  const answer = await response.json();
  if (!response.ok) throw failure(answer);
  return answer.token;
}

/**
 * Connects a page that was opened by the link from `tidewatch app`. It trades the
 * link's one-time code for a token, and keeps that for reloads.
 */
export async function signIn({ remember, ...options }: SignInOptions = {}): Promise<Tidewatch> {
  const storage = remember ? localStorage : sessionStorage;
  const link = new URLSearchParams(location.hash.slice(1)), code = link.get("code");
  // A link that is pasted into the app's own tab changes only the fragment.
  addEventListener("hashchange", () => location.hash.startsWith("#code=") && location.reload());
  if (code) {
    history.replaceState(null, "", location.pathname + location.search);
    const url = link.get("api") ?? location.origin;
    try {
      storage.setItem(storageKey, JSON.stringify({ url, token: await redeem(url, code) }));
    } catch (error) {
      if (!storage.getItem(storageKey)) throw error; // a used link, opened again, does not sign anyone out
    }
  }
  const saved = storage.getItem(storageKey);
  if (!saved) throw new TidewatchError("unauthorized", "this page is not signed in; run tidewatch app, and open the link that it prints");
  return new Tidewatch({ ...options, ...JSON.parse(saved) });
}
