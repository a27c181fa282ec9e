# unsent-write-starves-followed-group: a narrowed device's own groups wait behind a left group's backlog while its write there is unacknowledged

**Status:** fixed.

**Found by.** The author of the fix for handover-starves-followed-group, by reading. An independent check confirmed it on real processes. That fix did not cause it.

**How it showed.** A phone wrote 3 MB in the south while away, and was narrowed to the north. The hub had 6 MB more in the south, and then one small write in the north. Over a link of 50 KB/s each way, that write took 70 s to reach the phone, which fetched 3 MB of the south meanwhile. With the phone's writes in the north it took 1.3 s, and with one small write in the south 2.3 s. Replicas are promised to converge in 30 s (P8). A write that the hub made after the link had opened came within 2 s.

**Cause.** `reviewLingering` in internal/node/groups.go had the device ask for a group while a write of its own there had no acknowledgement, and a peer's list is in the order of its log.

**Fix.** Such a group is listed and not asked for, as one that is merely lacked is. The write is a head that the peer lacks, so the group is asked for on a link on which that handover stalls. It is asked for everywhere only if the device knows that its unacknowledged write is cancelled, since it must hear if the write counts again.

**Test.** `TestAnUnsentWriteFetchesNothingOfTheGroupThatWasLeft` in linger_test.go. Without the fix it fails with "the north's write has waited behind the south's backlog". `TestACancelledWriteInAGroupThatWasLeftIsSentOnceItIsRevived` fails without the exception. On real processes the north's write now takes 0.8 s.

**Cost.** A narrowed device learns about six seconds later that its write in a group that it has left is cancelled. From then on, and on a link whose handover has stalled, its own groups still wait behind what it may read of that group's backlog.

**Attempts to break it.** An independent check, on real processes, cancelled a narrowed device's unsent write, in the root and in the group that it had left, and withdrew that early, late and across a kill. The write always reached the hub within 3 s, and `sync` and `drop` then succeeded.
