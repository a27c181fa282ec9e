// What the app needs when its replica runs in the browser: joining, installing, and warnings about storage.

import { type ReactNode, useEffect, useState } from "react";
import { TidewatchProvider, useTidewatch } from "tidewatch/react";
import { Replica, TidewatchError } from "tidewatch/replica";

import { keepWithoutCookies } from "./kept";
import { Confirm, Form } from "./parts";

/** Whether this site has the engine. An app that a replica serves does not. */
export const hasEngine = () => fetch("engine/wasm_exec.js").then((answer) => answer.ok, () => false);

/** Resolves once the app's files are kept for offline use, or cannot be. So the engine is downloaded only once. */
async function keepFiles() {
  const { serviceWorker } = navigator;
  if (!serviceWorker || serviceWorker.controller) return;
  const { installing } = await serviceWorker.register("offline.js");
  while (installing && installing.state !== "activated" && installing.state !== "redundant") {
    await new Promise((changed) => installing.onstatechange = changed);
  }
}

export async function startReplica(retryForMs: number): Promise<Replica> {
  keepWithoutCookies();
  await keepFiles().catch(() => {}); // Storage says so.
  return new Replica({ retryForMs });
}

const ticketPrefix = "#ticket=";

/** Takes the ticket out of the address, where the browser's history would keep it. */
function takeTicket(): string {
  if (!location.hash.startsWith(ticketPrefix)) return "";
  const ticket = location.hash.slice(ticketPrefix.length);
  history.replaceState(null, "", location.pathname + location.search);
  return ticket;
}

/** The link that opens the app with a ticket, or undefined if site.json does not say where the app is published. */
export function useLink(ticket: string): string | undefined {
  const [site, setSite] = useState<string>();
  useEffect(() => void fetch("site.json").then((answer) => answer.json()).then(({ url }) => setSite(url), () => {}), []);
  return site && site + ticketPrefix + ticket;
}

/** Shows its children once the browser has joined. */
export function Joined({ replica, children }: { replica: Replica; children: ReactNode }) {
  const [state, setState] = useState<"starting" | "new" | "joined" | Error>("starting");
  const [ticket, setTicket] = useState(takeTicket);
  useEffect(() => {
    replica.hasJoined().then((hasJoined) => setState(hasJoined ? "joined" : "new"), setState);
    addEventListener("hashchange", () => setTicket(takeTicket()));
  }, [replica]);

  // A message that carries the invitation may have put spaces round it, or broken it into lines.
  async function join({ invitation, name }: Record<string, string>) {
    await replica.join(invitation!.split(ticketPrefix).at(-1)!.replace(/\s|%20/g, ""), { name }).catch((error) => {
      const isAway = error instanceof TidewatchError && error.code === "timeout";
      throw isAway ? "The device that invited you is out of reach. Get on its network, allow this site to use that if you are asked, and try again." : error;
    });
    void replica.persist();
    setTicket("");
    setState("joined");
  }

  if (state instanceof Error) return <p className="empty">The app cannot start in this browser: {state.message}.</p>;
  if (state === "starting") return <p className="empty">Starting…</p>;
  if (state === "joined") {
    return (
      <TidewatchProvider value={replica}>
        {ticket && <p className="banner wide info">This phone has joined already, so the invitation was not used. <button className="link" onClick={() => setTicket("")}>Got it</button></p>}
        {children}
      </TidewatchProvider>
    );
  }
  return (
    <main className="page welcome">
      <img src="icon.svg" alt="" />
      <h2>Join your group</h2>
      <p className="quiet">{ticket ? "Go on only if your coordinator gave you this link." : "Scan your coordinator's code with the camera, or paste the invitation here."}</p>
      <Form key={ticket} action="Join" onSubmit={join}>
        <label hidden={ticket !== ""}>Invitation<input name="invitation" defaultValue={ticket} required autoComplete="off" /></label>
        <label>Your name<input name="name" required maxLength={60} autoComplete="name" /></label>
      </Form>
      {isSafariTab && <p className="banner warn">On an iPhone, first tap Share and Add to Home Screen. Then open the app from there, and paste the invitation.</p>}
      {isSafariTab && ticket && <button onClick={() => navigator.clipboard.writeText(ticket)}>Copy the invitation</button>}
    </main>
  );
}

/** Safari erases a tab's site after a week without a visit, and an installed app has storage of its own. */
const isSafariTab = (navigator as { standalone?: boolean }).standalone === false;

/** The browser's offer to install the app, if it has made one. */
let offer: { prompt(): Promise<unknown> } | undefined;
addEventListener("beforeinstallprompt", (event) => offer = event as Event & typeof offer);

/** The replica, if it runs in this browser. */
export function useOwnReplica(): Replica | undefined {
  const db = useTidewatch();
  return db instanceof Replica ? db : undefined;
}

/** Whether the replica is in storage that the browser may evict. */
export function useEvictable(): boolean {
  const replica = useOwnReplica();
  const [isEvictable, setEvictable] = useState(false);
  useEffect(() => {
    const ask = () => void replica?.persist().then((isKept) => setEvictable(!isKept));
    ask();
    addEventListener("appinstalled", ask);
    return () => removeEventListener("appinstalled", ask);
  }, [replica]);
  return isEvictable;
}

function startAfresh() {
  localStorage.clear();
  location.reload();
}

/** Says how safe the browser's copy is, and offers to erase it. `atRisk` is what only this phone has. */
export function Storage({ atRisk }: { atRisk?: string }) {
  const replica = useOwnReplica(), isEvictable = useEvictable();
  if (!replica) return null;
  return (
    <>
      {isEvictable && <p className="banner warn">This browser may erase the app's data, with any unsent changes. To prevent that, add the app to your home screen.</p>}
      {isEvictable && offer && <button className="primary" onClick={() => offer?.prompt()}>Add to home screen</button>}
      {!navigator.serviceWorker?.controller && <p className="banner warn">The app is not saved on this phone, so it needs the internet to start.</p>}
      <Confirm question="Erase this phone's data?" action="Erase it" onConfirm={() => replica.erase().then(startAfresh)}
        warning={`${atRisk ? `You will lose ${atRisk}. ` : ""}You will need a new invitation to use the app again.`}>
        Erase, and join again
      </Confirm>
    </>
  );
}
