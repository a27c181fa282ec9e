// A replica that runs in the page, with a key and a database of its own.

import { Tidewatch } from "./client.js";
import { TidewatchError } from "./errors.js";
import { Caller } from "./replica/caller.js";
import { Keeper } from "./replica/keeper.js";
import type { TunnelKind } from "./replica/messages.js";
import { asBlob, type Connection, Transport } from "./transport.js";
import type { CallOptions, Conditions, Enrolment } from "./types.js";

export * from "./index.js";

export interface ReplicaOptions extends Pick<Connection, "retryForMs" | "onRetry" | "session"> {
  /** Where the site serves a copy of this package's folder `dist/engine`. The default is `engine/`, beside the page. */
  engine?: string | URL;
  /** Tells apart the replicas of one site. Tabs that give the same name share a replica. */
  name?: string;
  /** Narrows a database with groups to these. By default the replica follows the groups that its grants cover. */
  follow?: string[];
  /** The ways to reach a peer, in the order in which they are tried. The default is a WebSocket, and then WebTransport. */
  tunnels?: TunnelKind[];
}

/** A client of the replica that this browser keeps for the site. Until {@link join}, other calls fail with `unauthorized`. */
export class Replica extends Tidewatch {
  readonly #transport: Transport;
  readonly #caller: Caller;
  readonly #keeper: Keeper;

  /** Starts the replica in a Worker, unless another tab has. Calls wait for that. */
  constructor({ engine = "engine/", name = "default", follow = [], tunnels = ["websocket", "webtransport"], ...retries }: ReplicaOptions = {}) {
    if (!navigator.storage?.getDirectory || !navigator.locks) {
      throw new TidewatchError("forbidden", "a replica needs a recent browser, and a page that is served by HTTPS or from localhost");
    }
    const replica = `tidewatch-${encodeURIComponent(name)}`;
    const folder = new URL(String(engine).replace(/\/?$/, "/"), document.baseURI);
    const keeper = new Keeper({ replica, wasm: new URL("tidewatch.wasm", folder).href, follow, tunnels, network: {} });
    const caller = new Caller(replica); // The keeper must be listening already, for the answer to its hello.
    const connection = { ...retries, url: "http://localhost", token: "", fetch: caller.fetch };
    super(connection);
    this.#transport = new Transport(connection);
    this.#caller = caller;
    this.#keeper = keeper;
  }

  /** Says whether this browser has joined a database, and has not lost it since. */
  async hasJoined(options?: CallOptions): Promise<boolean> {
    try {
      await this.status(options);
      return true;
    } catch (error) {
      if (error instanceof TidewatchError && error.code === "unauthorized") return false;
      throw error;
    }
  }

  /**
   * Spends a ticket, and starts to fetch the database from the device that made it. It may be repeated.
   * The device gets the `name` that it asks for, unless the inviter has named it.
   */
  join(ticket: string, { signal, ...options }: CallOptions & { name?: string; addrs?: string[] } = {}): Promise<Enrolment> {
    return this.#transport.call({ method: "POST", path: "/v1/join", body: { ticket, ...options }, signal });
  }

  override async setPaused(paused: boolean, options?: CallOptions): Promise<void> {
    await super.setPaused(paused, options);
    this.#keeper.remember({ paused });
  }

  override async setConditions(conditions: Conditions, options?: CallOptions): Promise<void> {
    await super.setConditions(conditions, options);
    this.#keeper.remember(conditions);
  }

  /**
   * Asks the browser not to evict the site's storage, and says whether it has agreed. A join or a write asks too.
   * If the browser has not agreed, tell the user: the key, and the writes that `status().unacknowledged` counts, could be lost.
   */
  persist(): Promise<boolean> {
    return navigator.storage.persist();
  }

  /**
   * Says that the browser's profile has been restored from a backup, which the replica cannot tell by itself. Call it before any write.
   * The replica then answers only `stale` reads until it has caught up with its peers, or until `acceptOldDisk`.
   */
  async markRestored(): Promise<void> {
    await this.#transport.call({ method: "POST", path: "/restored" }, undefined, asBlob);
  }

  /** Deletes the key and the database, with any writes that no peer has. The browser can then join as a new device. */
  async erase(): Promise<void> {
    await this.#transport.call({ method: "POST", path: "/erase", saves: true }, undefined, asBlob);
    this.#keeper.remember({ paused: false });
  }

  /** Ends this tab's calls. If the Worker runs here, another tab that has the replica open takes it over. */
  async close(): Promise<void> {
    await this.#keeper.close();
    this.#caller.close();
  }
}
