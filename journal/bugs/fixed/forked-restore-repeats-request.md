# forked-restore-repeats-request: after a restore, a retry wrote again if its first write was on another branch

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [restore-forgets-request-ids](restore-forgets-request-ids.md), on real processes. That fix missed this case.

**How it showed.** A device went back to a copy and wrote, and then got its earlier write back. The retry of that added 5 again.

**Cause.** Receipts were looked for only on the branch that the device took for its own.

**Fix.** They are looked for on every branch.

**Test.** `TestARetryFindsItsWriteOnAnotherBranch`.

**Cost.** A forked key has up to four times as many to index.

**Attempts to break it.** An independent check reran the reproduction on real processes, which held, and retried dozens of requests after a restore from a copy, one from the key, and two drops. Each got its first operation and count.
