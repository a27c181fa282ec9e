# strangers-statements-take-a-core: a stranger could lift its own limit on bytes by sending statements

**Status:** fixed.

**Found by** an independent check of what strangers can cost.

**How it showed.** 24 keys with no grant streamed statements, and a hub read 1.5 GB in 20 s. A phone's write took 700 ms to show, in place of 4.

**Cause.** Each statement earned its link more reading than it took, whoever sent it. So did `Heads`. Both were charged as waste, but a debt did not stop the reading.

**Fix.** Both earn only for a member that is not in debt. So a stranger draws on the strangers' allowance, and what a member can earn is bounded by the waste that its key is allowed. A `Pull` earns only for entries that will be answered.

**Test.** `TestClaimsEarnNoReadingForAStrangerOrAKeyInDebt` in internal/sync/engine.

**Cost.** A new device reads its first statement from a shared allowance, since it knows no member yet.
