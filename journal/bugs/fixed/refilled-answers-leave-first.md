# refilled-answers-leave-first: the latest request ids, once recovered from damage, were the first to be forgotten

**Status:** fixed.

**How it showed.** In a ring that had gone round, the slots of the two latest answers were damaged. They were recovered from the log, and the very next request pushed one out.

**Cause.** The fix of [damaged-ring-forgets-answers](damaged-ring-forgets-answers.md) took slots that follow the latest sound answer for those of the oldest.

**Fix.** If any slot is spoilt, the start first reads the log from the latest sound answer onwards, and gives what it finds the next places in the ring.

**Test.** `TestAnswersThatAreRecoveredKeepTheirAgeInTheRing` in internal/store/replica/replica_test.go. It fails without the fix with "request 10 is forgotten".

**Cost.** None known.

**Attempts to break it.** An independent check filled the ring of a running replica, spoilt its newest, oldest or middle slots in both copies, and then made new requests and killed it. The latest answers and the oldest that should remain were all remembered.
