# gateway-timeout-says-unsaved: a gateway's 504 with the code `timeout` passes for the replica's refusal

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [gateway-error-says-unsaved](gateway-error-says-unsaved.md).

**How it showed.** The TypeScript client said `maybeSaved: false` of a saved write. It took a 200 with an `error` for a success.

**Cause.** It went by the code alone.

**Fix.** A code counts only under its own kind of status, and a 200 with an `error` is no answer.

**Cost.** None.

**Test.** "a gateway's JSON is not taken for the replica's refusal" in clients/typescript/test/links.test.ts.

**An independent try at breaking it.** Thirteen more answers of a gateway; nine were retried and saved once. A 503 with `timeout` or `not_found` was still called unsaved, and a success with `{}` or `null` gave no operation.
