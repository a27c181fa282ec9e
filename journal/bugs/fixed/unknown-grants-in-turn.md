# unknown-grants-in-turn: writes under grants that a list left out still took a round trip each

**Status:** fixed.

**How it showed.** A coordinator was restored from a backup and enrolled 100 volunteers, who wrote 1,000 times. Between two honest replicas on phones' lines those took 109 s.

**Cause.** The fix of [many-heads-without-their-grant](many-heads-without-their-grant.md) counts records with a bad signature. But once the sender has heard of the fork it names the grants by their ids,
and such a record has an unknown parent instead. The waiting records were searched again for that, but each search stopped at the parent that it was waiting for.

**Fix.** For ten seconds after a record has turned out so, every search on that link goes through all the parents. The case takes 16 s.

**Test.** `TestWritesUnderManyLeftOutGrantsCostNoRoundTripEach` in internal/testing/sim/opening_test.go. It fails without the fix with "after 30s the reader holds 303 operations of 1403".

**Cost.** More lookups on that link meanwhile. The writes still cross a link up to three times, so 3,000 take 30 s on a phone's line.

**Attempts to break it.** An independent check ran the test's story on four other seeds, with 3 volunteers and with 100. Each run took 14 or 15 s. Larger backlogs were not run again.
