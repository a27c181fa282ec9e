# thiefs-insert-doubles-moved-counts: a thief's insert makes two equal changes of key add up, even after its revocation

**Status:** fixed, by a refusal. It is what is left of [same-move-doubles-counters](same-move-doubles-counters.md).

**Found by.** An independent check with crafted operations, on real processes.

**How it showed.** A thief's back-dated insert of a row reaches one of two devices. Both then correct that row's key. Its count of 40 is 80, and stays so after the revocation. Nothing is lost, and a recount mends it.
An honest concurrent insert that only one of them holds does the same.

**Cause.** A move's source names the row's first live insert, which for one device is the thief's.

**What was tried.** A source that named just the old key would be the same on both. But it would take two different rows that had that key for one, and drop the counts of the second, which is worse.
A source could instead list all of the row's inserts, and two moves be one if their lists met. That needs a bound which a thief cannot crowd, and makes [crowded-row-slows-writes](../crowded-row-slows-writes.md) worse.

That list was then built as a prototype, of up to four inserts, in the writer, the fold and the slow model. It passed this bug's test, 30 seeds each of the judge of thefts and of the slow model's histories, and the comparison with SQLite. It was left out for two reasons.

- It loses honest counts. Two devices enter one key, with 400 and then 5. Only the first hears of the other, and both correct the key. If the second does so earlier, the count is 5. Now it is 410, and 405 is right.
- It does not stop a thief. One who deletes the row and enters it again leaves the two lists nothing in common, and the count is 80 as before.

No name that a mover signs can mend the second case. The mover holds the same writes whether the device that entered the row again is honest or a thief, and the two moves must add up only if it is honest. So a source would need a cause, as an insert's ends have.

**Fix.** The fix is a refusal. A row with a counter cannot change its key, under either of the rules, and the message says to delete it, insert it with 0 and recount. No writer signs a source any more. See [lives](../../lives.md). Moves that were signed before keep their results.

**Test.** `TestAThiefsInsertMakesNoRenamedCountsAddUp` in acceptance/rows/rename_test.go.

**An independent try at breaking it.** Changing a counter row's key by ON UPDATE CASCADE, and by a trigger; both refused.
