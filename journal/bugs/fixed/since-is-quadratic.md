# since-is-quadratic: a revocation by time read a key's trunk once for each branch

**Status:** fixed.

**How it showed.** With 15,000 operations and 1,200 branches, `revoke --since` held up a replica's writes for 21 s.

**Cause.** `receivedBy` walked back from each tip by itself. The default cut did the same to pass over leftovers.

**Fix.** Both now pass each operation once, however many branches share it.

**Test.** `TestARevocationByTimeReadsEachOperationOnce` in internal/core/ledger/revoke_test.go, which counts allocations in place of time. It fails without the fix with "a plan takes ... allocations with 5 branches, and ... with 100". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check planned revocations of a chain of 10,000 operations with 10 and 1,000 branches spread along it, by an early time, a late one and the default. The slowest took 51 ms.
