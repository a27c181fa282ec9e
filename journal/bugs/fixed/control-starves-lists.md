# control-starves-lists: a revoked key kept the window for live traffic full, so that a replica listed nothing

**Status:** fixed.

**How it showed.** The key asked for 32 KB of ids sixteen times a second, and gave no receipts. The replica's writes reached no peer, with nine tenths of its
uplink idle.

**Cause.** Those answers always went, and counted against the one window that all links share. The window grows only with receipts.

**Fix.** After a large answer, a link gets no other until it has given a receipt. And entries that have had no room as live traffic for a second go as backlog,
for which links take turns, so no other way of filling the window can stop a list either.

**Test.** `TestAReaderThatGivesNoReceiptsDoesNotStarveOtherLists` in internal/testing/sim/isolation_test.go. It fails without the fix with "after five minutes,
honest peer 1 lacks the victim's write". It is the first reproduction, under a new name, and now passes.

**Cost.** A second large answer may wait for a round trip.

**Attempts to break it.** An independent check ran the attack with 4 and with 18 revoked keys at once, each breaking its link once, on a field line and on a phone's. Every honest peer had the write within 30 s.
