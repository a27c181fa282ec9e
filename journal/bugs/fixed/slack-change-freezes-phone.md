# slack-change-freezes-phone: a change of timer slack stopped a whole phone until its disk answered

**Status:** fixed. It came with de8afb77, and was in no release.

**Found by** an independent check of the changes for speed.

**How it showed.** On a crowded Linux machine, a phone whose disk had stalled in a save lost its hub. A read then took 18 s, in four runs of four.

**Cause.** The phone changed its timer slack with `syscall.AllThreadsSyscall`, which stops the process until every thread has taken a signal. A thread that waits for the disk takes none.

**Fix.** That call is made only at the start, as before. A later change is written to each thread's file in `/proc`, which waits for nothing.

**Test.** `TestAChangeOfSlackWaitsForNoThread` in internal/node/tuning. Without the fix it hangs, if it is built without cgo.

**Cost.** Linux allows that only with `CAP_SYS_NICE`. A phone without that keeps the usual slack, and loses [the gain of the longer one](../../crowded-phones.md).
