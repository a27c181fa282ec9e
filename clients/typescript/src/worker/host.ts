// What the Worker's script offers the engine. Go's side is in internal/browser.

import type { Network } from "../replica/messages.js";
import type { Call } from "./calls.js";
import type { Tunnel } from "./tunnels.js";

/** The part of a FileSystemSyncAccessHandle that the script uses. */
type OpenFile = Record<"read" | "write", (bytes: Uint8Array, options: { at: number }) => number>;

/** Moves the first bytes of an array from or to a place in a file, and says how many it moved. */
type Transfer = (file: OpenFile, array: Uint8Array, bytes: number, at: number) => number;

export interface Host {
  folder: FileSystemDirectoryHandle;
  read: Transfer;
  write: Transfer;
  follow: string[];
  network: Network;
  dial(address: string, certificateHashes: BufferSource[]): Tunnel;
  /** The engine calls this once, with the functions that answer a call and close the replica for good. */
  started(serve: (call: Call) => void, close: (closed: () => void) => void): void;
}

declare global {
  var tidewatchHost: Host;

  /** From wasm_exec.js, which comes with the Go that built the engine. */
  class Go {
    importObject: WebAssembly.Imports;
    run(instance: WebAssembly.Instance): Promise<void>;
  }
}
