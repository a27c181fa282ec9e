// The script of the Worker that runs the engine.

import type { Start } from "../replica/messages.js";
import { takeCalls } from "./calls.js";
import type { Host } from "./host.js";
import { Tunnel } from "./tunnels.js";

/** WebAssembly.compileStreaming would be no quicker from the browser's cache, and in Chromium keeps 60 MB more in memory. */
async function compile(url: string): Promise<WebAssembly.Module> {
  const response = await fetch(url);
  if (!response.ok) throw new Error(`cannot load ${url}: the site answers ${response.status}`);
  const bytes = await response.arrayBuffer(), compiled = WebAssembly.compile(bytes);
  (bytes as { transfer?(length: number): void }).transfer?.(0); // This frees them now, where it can.
  return compiled;
}

async function run({ replica, wasm, follow, tunnels }: Start): Promise<never> {
  const [folder, engine] = await Promise.all([
    navigator.storage.getDirectory().then((root) => root.getDirectoryHandle(replica, { create: true })),
    compile(wasm),
    import(new URL("wasm_exec.js", wasm).href),
  ]);
  globalThis.tidewatchHost = {
    folder,
    follow,
    dial: (address, certificateHashes) => new Tunnel(tunnels, address, certificateHashes),
    started: (serve) => void takeCalls(replica, serve).catch(reportError),
  } satisfies Host;
  const go = new Go();
  await go.run(await WebAssembly.instantiate(engine, go.importObject));
  throw new Error("the engine has stopped");
}

self.onmessage = ({ data }: MessageEvent<Start | "ping">) => {
  if (data === "ping") postMessage(data);
  else run(data).catch(reportError);
};
