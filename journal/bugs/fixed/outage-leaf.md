# outage-leaf: an outage of three seconds made a device with a broad line a leaf

**Status:** fixed.

**How it showed.** It did so on 7 of 24 seeds, and a device stays a leaf for five minutes.

**Cause.** The first receipts after an outage are all late, and passed for those of a narrow line.

**Fix.** A line is narrow only if a ping that was sent after the first late receipt is answered late too.

**Test.** `TestAShortOutageMakesNoLeaf` in internal/sync/engine/leaf_test.go. It fails without the fix with "an outage of 3 s made it a leaf on the seeds". It
is the first reproduction, under a new name, and now passes.

**Cost.** A narrow line is recognised up to one late round trip later.

**Attempts to break it.** An independent check ran outages of 1 and 8 s, links that come back up to 0.5 or 3 s apart, and two outages 0.2 or 1 s apart, on 12 seeds each. None made a leaf.
