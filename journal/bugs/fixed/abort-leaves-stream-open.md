# abort-leaves-stream-open: in Node 20 the client could not close a stream once the collector had run

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** An aborted `changes()` did not return. After one lost edit, each new live query got no answer and no error.

**Cause.** With `redirect: "error"`, Node's `fetch` loses hold of its signal once the answer has begun. The client counted on `fetch` to wake it.

**Fix.** Each wait of a try goes through an `Exchange`, which watches the signal itself and cancels the body. Redirects are `manual`, and count as `unreachable`.

**Test.** "a stream is closed although fetch has lost hold of its signal" in clients/typescript/test/links.test.ts.

**An independent try at breaking it.** `fates`, `changes` and `subscribe` were aborted after forced collections; each returned, and closed its connection.
