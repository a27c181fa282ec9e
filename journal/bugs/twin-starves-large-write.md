# twin-starves-large-write: while a folder and its copy both run, a write that takes over 18 s to cross does not arrive

**Status:** open.

**Found by.** An independent try at breaking the fix of [twin-starves-on-slow-line](fixed/twin-starves-on-slow-line.md), on real processes. d1b82ab3 does the same.

**How it showed.** A folder had one write of 500 kB for a hub, on a line of 20 kB a second, while its idle copy ran. After 120 s the hub lacked it (P8). With the copy stopped it took 26 s.
Such a write of the hub's had not reached the folder after 80 s either. Nothing is lost.

**Cause.** `hasTurn`, in internal/transport/twins.go, ends a turn at 18 s even in the middle of a message, and the next link starts that message afresh.

**Fix.** None was tried, for lack of time. Left to try: lengthen a key's turn each time that one ends before its link is level. The waiting caller gives up after 20 s, and would have to dial again.

**Test.** `TestBugARunningCopyKeepsALargeWriteFromCrossingASlowLine`, in internal/testing/acceptance/members, is expected to fail. Its story once passed on an overloaded machine, probably since the copy missed a turn, so the test now plays the story four times.
