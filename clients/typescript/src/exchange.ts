// One try of a request, which ends however its connection behaves.

const longestTimerMs = 2 ** 31 - 1;

/**
 * Bounds each wait of one try. A connection can die without being closed, and Node 20's `fetch`
 * can lose hold of its signal, so no wait is left to `fetch` alone.
 */
export class Exchange {
  readonly #ended = new AbortController();
  /** Aborts when the try is over, for whatever reason. */
  readonly signal: AbortSignal;
  readonly #patienceMs: number;

  constructor(patienceMs: number, caller?: AbortSignal) {
    this.#patienceMs = Math.min(patienceMs, longestTimerMs);
    this.signal = caller ? AbortSignal.any([caller, this.#ended.signal]) : this.#ended.signal;
  }

  /** Takes a step. It fails if the caller aborts, or if the step outlasts the patience. */
  async wait<T>(step: () => Promise<T>): Promise<T> {
    this.signal.throwIfAborted();
    const timer = setTimeout(() => this.#ended.abort(new Error(`nothing has come for ${Math.round(this.#patienceMs / 1000)} s`)), this.#patienceMs);
    let fail = () => {};
    try {
      return await new Promise<T>((resolve, reject) => {
        fail = () => reject(this.signal.reason);
        this.signal.addEventListener("abort", fail);
        step().then(resolve, reject);
      });
    } finally {
      clearTimeout(timer);
      this.signal.removeEventListener("abort", fail);
    }
  }

  async *#chunks({ body }: Response): AsyncGenerator<Uint8Array<ArrayBuffer>> {
    if (!body) return;
    const reader = body.getReader();
    try {
      for (;;) {
        const { done, value } = await this.wait(() => reader.read());
        if (done) return;
        yield value;
      }
    } finally {
      reader.cancel().catch(() => {}); // It fails if the body has failed already.
    }
  }

  async text(response: Response): Promise<string> {
    const decoder = new TextDecoder();
    let text = "";
    for await (const chunk of this.#chunks(response)) text += decoder.decode(chunk, { stream: true });
    return text;
  }

  /** The runtime gathers the parts, since a browser can keep a large file on its disk. */
  blob(response: Response): Promise<Blob> {
    const chunks = this.#chunks(response);
    const body = new ReadableStream({
      async pull(parts) {
        const { done, value } = await chunks.next();
        if (done) parts.close();
        else parts.enqueue(value);
      },
    });
    return new Response(body, { headers: response.headers }).blob();
  }

  /** Yields whole lines, but for the empty ones of a heartbeat. A line that a broken connection cuts short is dropped. */
  async *lines(response: Response): AsyncGenerator<string> {
    const decoder = new TextDecoder();
    let begun = "";
    for await (const chunk of this.#chunks(response)) {
      const parts = decoder.decode(chunk, { stream: true }).split("\n");
      parts[0] = begun + parts[0];
      begun = parts.pop()!;
      yield* parts.filter(Boolean);
    }
  }

  end() {
    this.#ended.abort();
  }
}
