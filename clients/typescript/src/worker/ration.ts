// Chromium doubles its delay of a page's every WebTransport handshake for each one that has failed lately, and
// then refuses all. So a replica that went on calling an absent peer would never reach any peer again.

/** How long Chromium remembers a failure. */
const memoryMs = 5 * 60_000;

/** The last of so many attempts is delayed by under four seconds. */
const mostFailures = 10;

/** So many of those are kept for addresses that have not failed lately. */
const reserved = 2;

/** An address is left alone for so long, times the square of its failures. */
const restMs = 1500;

/** An address loses its place in the queue if it has not asked for so long. */
const queueMs = 60_000;

/** Keeps the failed attempts few. Addresses that cannot have an attempt queue for one, so that each has its turn. */
export class Ration {
  /** An attempt is here from its start, unless it has succeeded. The oldest is first. */
  #failures: { address: string; at: number }[] = [];
  /** When each address that waits for room last asked. The address that has waited longest is first. */
  readonly #queue = new Map<string, number>();

  /** Returns the function to call if the attempt succeeds, or undefined if no attempt may be made now. */
  begin(address: string, now: number): (() => void) | undefined {
    this.#failures = this.#failures.filter(({ at }) => now - at < memoryMs);
    const own = this.#failures.filter((failure) => failure.address === address), last = own.at(-1);
    const isResting = last !== undefined && now - last.at < restMs * own.length ** 2;
    if (isResting) return;
    const ahead = this.#enqueue(address, now).filter((other) => last || !this.#hasFailed(other));
    if (this.#failures.length + ahead.length >= mostFailures - (last ? reserved : 0)) return;
    this.#queue.delete(address);
    const attempt = { address, at: now };
    this.#failures.push(attempt);
    return () => void (this.#failures = this.#failures.filter((failure) => failure !== attempt));
  }

  #hasFailed(address: string): boolean {
    return this.#failures.some((failure) => failure.address === address);
  }

  /** Gives an address a place in the queue, unless it has one, and returns the addresses before it. */
  #enqueue(address: string, now: number): string[] {
    for (const [other, askedAt] of this.#queue) {
      if (now - askedAt >= queueMs) this.#queue.delete(other);
    }
    const waiting = [...this.#queue.set(address, now).keys()];
    return waiting.slice(0, waiting.indexOf(address));
  }
}
