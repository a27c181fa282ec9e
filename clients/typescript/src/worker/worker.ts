// The script of the Worker that runs the engine.

import type { Start } from "../replica/messages.js";
import { takeCalls } from "./calls.js";
import { instantiate } from "./engine.js";
import type { Host } from "./host.js";
import { Tunnel } from "./tunnels.js";

async function run({ replica, wasm, follow, tunnels, network }: Start): Promise<never> {
  const [folder, engine] = await Promise.all([
    navigator.storage.getDirectory().then((root) => root.getDirectoryHandle(replica, { create: true })),
    WebAssembly.compileStreaming(fetch(wasm)), // Only this way does the browser keep the optimized code for the next start.
    import(new URL("wasm_exec.js", wasm).href),
  ]);
  globalThis.tidewatchHost = {
    folder,
    read: (file, array, bytes, at) => file.read(array.subarray(0, bytes), { at }),
    write: (file, array, bytes, at) => file.write(array.subarray(0, bytes), { at }),
    follow,
    network,
    dial: (address, certificateHashes) => new Tunnel(tunnels, address, certificateHashes),
    started: (serve) => void takeCalls(replica, network, serve).catch(reportError),
  } satisfies Host;
  const go = new Go();
  await go.run(await instantiate(engine, wasm, go.importObject));
  throw new Error("the engine has stopped");
}

self.onmessage = ({ data }: MessageEvent<Start | "ping">) => {
  if (data === "ping") postMessage(data);
  else run(data).catch(reportError);
};
