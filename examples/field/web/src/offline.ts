// The service worker, which keeps the app's files so that it starts with no internet.

/** The command that publishes the site puts this before the script. A new version replaces the old once every tab has closed. */
declare const site: { version: string; files: string[] };

interface Lasting extends Event {
  request: Request;
  waitUntil(done: Promise<unknown>): void;
  respondWith(answer: Promise<Response>): void;
}

const worker = self as unknown as {
  addEventListener(type: string, listener: (event: Lasting) => void): void;
  clients: { claim(): Promise<void> };
};

const prefix = "field-", current = prefix + site.version;

async function download() {
  const cache = await caches.open(current);
  await cache.addAll(["./", ...site.files].map((file) => new Request(file, { cache: "no-cache" })));
}

async function takeOver() {
  for (const name of await caches.keys()) {
    if (name.startsWith(prefix) && name !== current) await caches.delete(name);
  }
  await worker.clients.claim();
}

async function answer(request: Request) {
  return await caches.match(request, { cacheName: current, ignoreSearch: true }) ?? fetch(request);
}

worker.addEventListener("install", (event) => event.waitUntil(download()));
worker.addEventListener("activate", (event) => event.waitUntil(takeOver()));
worker.addEventListener("fetch", (event) => event.respondWith(answer(event.request)));

export {};
