// What tabs and the Worker say to each other.
//
// Each tab and each run of the Worker has a random name. That names a BroadcastChannel on which it
// listens, and a Web Lock that it holds, so that others learn of its end by getting the lock.

import type { Conditions } from "../types.js";

/** What the tab that starts the Worker tells it. After that the tab sends {@link Order}s. */
export interface Start {
  /** The name of the replica's folder, of its channel for {@link News}, and of the lock of the tab that runs it. */
  replica: string;
  wasm: string;
  /** If this is set, the Worker takes the engine from here, and not from the site. */
  files?: EngineFiles;
  follow: string[];
  tunnels: TunnelKind[];
  network: Network;
}

/** The Worker returns each order once it has carried it out. */
export type Order = "ping" | "close";

/** The files that a Worker has started from, by their names. */
export type EngineFiles = Record<string, Blob>;

/** What the tabs have told the replica about its network. They tell each new Worker too, since a Worker stops whenever its tab is frozen. */
export type Network = Conditions & { paused?: boolean };

export type TunnelKind = "websocket" | "webtransport";

export type News =
  | { kind: "hello" } // from a new tab, to which the Worker answers that it is running
  | { kind: "running"; run: string; network: Network; files?: EngineFiles }
  | { kind: "network"; change: Network }
  | { kind: "stuck" } // the Worker is about to be stopped, since it does not answer
  | { kind: "failed"; reason: string };

export type Request = { tab: string; call: number } & (
  | { kind: "begin"; method: string; path: string; accept: string; session: string; body?: string | Blob }
  | { kind: "more" }
  | { kind: "cancel" }
);

export interface Head {
  status: number;
  headers: Record<string, string>;
}

export type Answer = { call: number } & (
  | { kind: "part"; head?: Head; bytes: Uint8Array<ArrayBuffer>; isLast: boolean }
  | { kind: "failure"; reason: string }
);

/** Listens on a new channel. */
export function listen<Message>(name: string, hear: (message: Message) => void): BroadcastChannel {
  const channel = new BroadcastChannel(name);
  channel.onmessage = ({ data }) => hear(data);
  return channel;
}

/** Takes a name's lock, and keeps it until the signal aborts, or else for as long as this tab or Worker lives. */
export function hold(name: string, signal?: AbortSignal): Promise<void> {
  return new Promise((held) => void navigator.locks.request(name, () => new Promise<unknown>((release) => {
    held();
    if (signal?.aborted) release(undefined);
    signal?.addEventListener("abort", release);
  })));
}

/** Resolves when the holder of a name has gone. */
export async function gone(name: string): Promise<void> {
  await navigator.locks.request(name, { mode: "shared" }, () => {});
}
