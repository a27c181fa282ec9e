// The script of the Worker that runs the engine.

import type { Order, Start } from "../replica/messages.js";
import { takeCalls } from "./calls.js";
import { instantiate } from "./engine.js";
import type { Host } from "./host.js";
import { Source } from "./source.js";
import { Tunnel } from "./tunnels.js";

/** Until the engine has started, there is nothing to close. */
let closeEngine = (closed: () => void) => closed();

async function run(start: Start): Promise<never> {
  const { replica, follow, tunnels, network } = start, source = new Source(start);
  const [folder, engine] = await Promise.all([
    navigator.storage.getDirectory().then((root) => root.getDirectoryHandle(replica, { create: true })),
    WebAssembly.compileStreaming(source.fetch("tidewatch.wasm")), // Only this way does the browser keep the optimized code for the next start.
    source.runScript("wasm_exec.js"),
  ]);
  const go = new Go(), instance = await instantiate(engine, source, go.importObject);
  const files = await source.files(); // The site may be out of reach from the first answer on.
  globalThis.tidewatchHost = {
    folder,
    read: (file, array, bytes, at) => file.read(array.subarray(0, bytes), { at }),
    write: (file, array, bytes, at) => file.write(array.subarray(0, bytes), { at }),
    follow,
    network,
    dial: (address, certificateHashes) => new Tunnel(tunnels, address, certificateHashes),
    started(serve, close) {
      closeEngine = close;
      takeCalls(replica, network, files, serve).catch(reportError);
    },
  } satisfies Host;
  await go.run(instance);
  throw new Error("the engine has stopped");
}

self.onmessage = ({ data }: MessageEvent<Start | Order>) => {
  if (data === "ping") postMessage(data);
  else if (data === "close") closeEngine(() => postMessage(data));
  else run(data).catch(reportError);
};
