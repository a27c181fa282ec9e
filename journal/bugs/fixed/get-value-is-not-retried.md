# get-value-is-not-retried: `getValue`, `exportOps` and `importOps` failed at once during a restart

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** All three threw `unreachable`, while a query beside them succeeded.

**Cause.** Files had a path of their own through the client, which tried once.

**Fix.** That path is gone, and each call says only how its answer is read.

**Test.** "calls that carry files are retried" in clients/typescript/test/links.test.ts.

**An independent try at breaking it.** The answers of all three calls were cut in mid-body; each was retried, and came whole.
