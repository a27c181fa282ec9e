# conflicts-time-out-on-a-long-history: on a long history the list of conflicts times out many times running

**Status:** open.

**Found by** an independent check at full size, on real processes.

**How it showed.** With 12 million operations the first answer took 17 tries, or 163 s, and with one million it took 3. Each try gets further. A restart, a change of the schema or any cancelled write throws that progress away.

**Cause.** Every row that was ever removed is examined before a table's first conflict is given. What has been cleared is kept only in memory, and any change of verdicts or of the schema voids all of it.

**What is left to try.** Save the cleared keys with the tables, let a change of verdicts touch only its partitions, and go on in the background when the caller's time ends. `tidewatch conflicts --table` used to examine every table, and now examines only the one.

**Test.** `TestBugRemovedRowsStayClearedThroughAnUnrelatedChange`.
