const apiCodes = [
  "syntax", "bad_request", "unauthorized", "forbidden", "not_found", "constraint", "too_large",
  "allowance_spent", "cross_partition", "upgrade_needed",
  "ticket_wrong", "ticket_used", "ticket_void", "ticket_expired",
  "catching_up", "lost_write", "overloaded", "timeout", "disk_full", "internal",
] as const;

/** The API's codes, and two of the client's own: `unreachable` and `aborted`. */
export type ErrorCode = (typeof apiCodes)[number] | "unreachable" | "aborted";

export const isApiCode = (code: unknown): code is ErrorCode => apiCodes.some((known) => known === code);

/** What every call fails with. */
export class TidewatchError extends Error {
  override readonly name = "TidewatchError";

  /**
   * True if a write may have been saved all the same, as when an answer was lost.
   * To find out, repeat it with this error's `requestId`.
   */
  maybeSaved = false;
  requestId?: string;

  constructor(readonly code: ErrorCode, message: string, options?: ErrorOptions) {
    super(message, options);
  }
}
