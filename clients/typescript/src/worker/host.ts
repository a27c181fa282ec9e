// What the Worker's script offers the engine. Go's side is in internal/browser.

import type { Call } from "./calls.js";
import type { Tunnel } from "./tunnels.js";

export interface Host {
  folder: FileSystemDirectoryHandle;
  follow: string[];
  dial(address: string, certificateHashes: BufferSource[]): Tunnel;
  /** The engine calls this once, with the function that answers a call. */
  started(serve: (call: Call) => void): void;
}

declare global {
  var tidewatchHost: Host;

  /** From wasm_exec.js, which comes with the Go that built the engine. */
  class Go {
    importObject: WebAssembly.Imports;
    run(instance: WebAssembly.Instance): Promise<void>;
  }
}
