// Byte streams to a peer's own port. The peer's side is in internal/transport/tunnel.

import type { TunnelKind } from "../replica/messages.js";
import { sleep } from "../transport.js";
import { Ration } from "./ration.js";

type Bytes = Uint8Array<ArrayBuffer>;
type Streams = ReadableWritablePair<Bytes, Bytes>;

/** Opens a tunnel, which lasts until the signal aborts. */
type Opener = (address: string, signal: AbortSignal, certificateHashes: BufferSource[]) => Promise<Streams>;

// A WebSocket cannot hold back what it is sent. So the peer gets a receipt for each receiptBytes
// that have been read, and sends at most windowBytes ahead.
const receiptBytes = 32 << 10;
const windowBytes = 8 * receiptBytes;

const openWebSocket: Opener = (address, signal) => new Promise((resolve, reject) => {
  const socket = new WebSocket(`ws://${address}/`);
  socket.binaryType = "arraybuffer";
  const unread = new Uint8Array(windowBytes);
  let unreadBytes = 0, unreceiptedBytes = 0, hasEnded = false, wake = () => {};
  const end = () => {
    hasEnded = true;
    socket.close();
    reject(new Error("no WebSocket could be opened"));
    wake();
  };
  signal.addEventListener("abort", end);
  socket.onclose = end;
  socket.onmessage = ({ data }) => {
    if (!(data instanceof ArrayBuffer) || unreadBytes + data.byteLength > windowBytes) return end();
    unread.set(new Uint8Array(data), unreadBytes);
    unreadBytes += data.byteLength;
    hasEnded ||= data.byteLength === 0;
    wake();
  };
  const readable = new ReadableStream<Bytes>({
    async pull(reader) {
      while (unreadBytes === 0 && !hasEnded) await new Promise<void>((woken) => wake = woken);
      if (unreadBytes === 0) return reader.close();
      const bytes = unread.slice(0, unreadBytes);
      unreadBytes = 0;
      for (unreceiptedBytes += bytes.length; unreceiptedBytes >= receiptBytes && !hasEnded; unreceiptedBytes -= receiptBytes) socket.send("");
      reader.enqueue(bytes);
    },
  }, { highWaterMark: 0 });
  const send = async (bytes: Bytes) => {
    // No event says that the socket has room again.
    while (socket.readyState === WebSocket.OPEN && socket.bufferedAmount > receiptBytes) await sleep(5);
    if (socket.readyState !== WebSocket.OPEN) throw new Error("the WebSocket has closed");
    socket.send(bytes);
  };
  socket.onopen = () => resolve({ readable, writable: new WritableStream({ write: send, close: () => send(new Uint8Array()) }) });
});

const isChromium = "userAgentData" in navigator, ration = new Ration();

const openWebTransport: Opener = async (address, signal, certificateHashes) => {
  const succeed = isChromium ? ration.begin(address, performance.now()) : () => {};
  if (!succeed) throw new Error("WebTransport has failed too often lately");
  const session = new WebTransport(`https://${address}/`, { serverCertificateHashes: certificateHashes.map((value) => ({ algorithm: "sha-256", value })) });
  session.closed.catch(() => {}); // The streams fail too.
  signal.addEventListener("abort", () => session.close());
  await session.ready;
  succeed();
  return session.createBidirectionalStream();
};

const openers: Record<TunnelKind, Opener> = { websocket: openWebSocket, webtransport: openWebTransport };

/** How long one kind of tunnel is tried before the next. After many failures, Chromium delays a WebSocket by up to five seconds. */
const connectMs = 6000;

/** A tunnel of the first kind that works, as the engine sees it. Only `close` may be called before `opened` has resolved. */
export class Tunnel {
  readonly opened: Promise<void>;
  #attempt?: AbortController;
  #isClosed = false;
  #reader!: ReadableStreamDefaultReader<Bytes>;
  #writer!: WritableStreamDefaultWriter<Bytes>;

  constructor(kinds: TunnelKind[], address: string, certificateHashes: BufferSource[]) {
    this.opened = this.#open(kinds, address, certificateHashes);
  }

  async #open(kinds: TunnelKind[], address: string, certificateHashes: BufferSource[]) {
    const failures = [];
    for (const kind of kinds) {
      if (this.#isClosed) break;
      const attempt = this.#attempt = new AbortController(), timer = setTimeout(() => attempt.abort(), connectMs);
      try {
        const { readable, writable } = await openers[kind](address, attempt.signal, certificateHashes);
        this.#reader = readable.getReader();
        this.#writer = writable.getWriter();
        return;
      } catch (error) {
        failures.push(error instanceof Error ? error.message : error);
        attempt.abort();
      } finally {
        clearTimeout(timer);
      }
    }
    throw new Error(`${address}: ${failures.join("; ")}`);
  }

  async read(): Promise<Bytes | undefined> {
    return (await this.#reader.read()).value;
  }

  write(bytes: Bytes): Promise<void> {
    return this.#writer.write(bytes);
  }

  closeWrite(): Promise<void> {
    return this.#writer.close();
  }

  close() {
    this.#isClosed = true;
    this.#attempt?.abort();
  }
}
