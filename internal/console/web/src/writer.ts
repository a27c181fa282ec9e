// Saving a form's write once, however often a person sends it.

import { encode, TidewatchError, type WriteOptions } from "./tidewatch.js";

/**
 * Returns a function that sends the writes of one form. A write that may have been saved keeps its request id, so that
 * sending it again saves it once, and the answer then has `repeated` set.
 * The same text may also be meant as a new write, so a caller that stays open must tell the user of that.
 */
export function writer<Body, Answer>(send: (body: Body, options: WriteOptions) => Promise<Answer>) {
  const unanswered = new Map<string, string | undefined>(); // the request ids, by the bodies that were sent under them
  return async (body: Body): Promise<Answer & { repeated: boolean }> => {
    const text = encode(body), requestId = unanswered.get(text);
    const answer = await send(body, { requestId }).catch((error) => {
      if (error instanceof TidewatchError && error.maybeSaved) unanswered.set(text, error.requestId);
      throw error;
    });
    unanswered.delete(text);
    return { ...answer, repeated: requestId !== undefined };
  };
}

/** Names a write whose answer may come after a second click. */
export const newRequestId = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
