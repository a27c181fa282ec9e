# slow-link-starves-repair: a repair never got two lost parents over a slow link

**Status:** fixed.

**How it showed.** At 25 KB a second, with two lost parents of 300 KB that no list offers, an unsent write had not come back after two minutes.

**Cause.** A question was given 5 s. A late answer was kept for the same question, but each round began its descent afresh, and so put the other question in between.

**Fix.** The time doubles whenever it runs out, up to five minutes.

**Test.** `TestARepairFetchesLostParentsOverASlowLink` in repair_test.go. It fails without the fix with "it never came about that the replica has the operation".

**Cost.** Beside a peer that never answers, a fruitless search comes to take five minutes, and the repair can be that late to notice an import that has ended it.

**Attempts to break it.** An independent check only read it. Nothing was found.
