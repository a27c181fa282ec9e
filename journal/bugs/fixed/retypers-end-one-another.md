# retypers-end-one-another: two deliveries after a shelter had closed and opened again showed as the later one alone

**Status:** fixed.

**How it showed.** Seen while mending [cancelled-write-loses-delivery](cancelled-write-loses-delivery.md), and it needs no thief. A stock was deleted, or its shelter was. Two volunteers who were apart then delivered 500 and 20, and it showed 20.

**Cause.** Each insert of a key that had been used before was a recount.

**Fix.** Only the first insert after a delete recounts. Inserts that stand for a cascade count as one ending if they follow one another with the same generation, and a writer leaves cancelled writes out of that generation unless a child may name them. A thief who is still live can part them: see [live-thief-parts-retypers](live-thief-parts-retypers.md).
The fix of [live-thief-parts-retypers](live-thief-parts-retypers.md) has since replaced this one, and the test stays.

**Test.** `TestConcurrentInsertsAfterADeleteAddUp` and `TestConcurrentInsertsAfterACascadeAddUpWhoeverHoldsACancelledWrite` in theft_test.go. It fails without the fix with `got [["water" 20]], want [["water" 520]]`. That test is its first reproduction.

**Cost.** The meaning of such inserts has changed.

**Attempts to break it.** An independent check gave the row 300 cancelled generations, which brought the bug back: [long-history-fakes-cause](long-history-fakes-cause.md), now fixed. With the fix undone its test fails, and the judge's seed 52047 passes, so the fix causes one case of [retyped-row-inherits](retyped-row-inherits.md).
