# rollback-races-with-calls: the end of any call raced with the rollback of a failed save

**Status:** fixed.

**How it showed.** The short run of disasters failed in 2 of 12 runs under the race detector.

**Cause.** Every call ends by asking the log for its error, with no lock. That went through a pointer which a rollback assigns again, though to the same value.

**Fix.** `Log.Err` uses a pointer that is set once.

**Test.** `TestCallsMayEndWhileASaveIsRolledBack` in internal/node/repair_test.go. Without the fix it fails under `-race`.

**Cost.** None known.

**Attempts to break it.** An independent check only read it, and found nothing: the pointer is set once, and the error behind it is atomic.
