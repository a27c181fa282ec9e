# thiefs-insert-doubles-moved-counts: a thief's insert makes two equal changes of key add up, even after its revocation

**Status:** open. It is what is left of [same-move-doubles-counters](same-move-doubles-counters.md).

**Found by.** A tester with crafted operations, on real processes.

**How it showed.** A thief's back-dated insert of a row reaches one of two devices. Both then correct that row's key. Its count of 40 is 80, and stays so after the revocation. Nothing is lost, and a recount mends it.
An honest concurrent insert that only one of them holds does the same.

**Cause.** A move's source names the row's first live insert, which for one device is the thief's.

**What was tried.** Only reasoned. A source that named just the old key would be the same on both. But it would take two different rows that had that key for one, and drop the counts of the second, which is worse.
A source could instead list all of the row's inserts, and two moves be one if their lists met. That needs a bound which a thief cannot crowd, and makes [crowded-row-slows-writes](crowded-row-slows-writes.md) worse.

**Test.** `TestBugAThiefsInsertMakesTwoEqualMovesAddUp` in bug_thiefs_insert_doubles_test.go, which is expected to fail.
