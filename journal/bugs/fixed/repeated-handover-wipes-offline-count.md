# repeated-handover-wipes-offline-count: a repeated handover wiped what the successor had entered offline

**Status:** fixed.

**Found by.** An independent try at breaking a fix of [revived-row-stays-with-lost-key](revived-row-stays-with-lost-key.md), which caused it. No release had it.

**How it showed.** The new phone entered a row again while offline, and a cut revived the old row. The old count and note replaced the new, with no conflict.

**Cause.** The handover's insert has the present time, and recounts. At a join the successor has written nothing, but later it may have.

**Fix.** The repetition was taken out, since the bug that it mended loses nothing.

**Test.** `TestAMoveOfTheCutLeavesWhatTheSuccessorHasEnteredOffline`, in internal/testing/acceptance/members.

**Cost.** That bug is open again.

**An independent try at breaking it.** A finished join repeated after a recut, and a successor that was a member already; the first held, and the second lost its count (handover-wipes-members-count).
