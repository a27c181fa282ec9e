# gateway-error-says-unsaved: the TypeScript client took a gateway's JSON for the replica's refusal

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** A proxy lost an answer, and sent a 502 of `{"error":"Bad Gateway"}`. The call failed at once with `maybeSaved: false`, and the row was saved.

**Cause.** Any JSON with an `error` passed for a verdict.

**Fix.** Only the API's own codes are verdicts. Anything else is `unreachable`, for calls, streams and signing in. Imports, values, tickets and drops, which have no request id, now set `maybeSaved` too.

**Test.** "a gateway's JSON is not taken for the replica's refusal" in clients/typescript/test/links.test.ts.

**Cost.** A code that a later build adds is `unreachable` to this client.

**An independent try at breaking it.** Nine other answers of a gateway; seven were retried and saved once. A 504 with the code `timeout` was called unsaved, and a 200 with an error passed for success (gateway-timeout-says-unsaved).
