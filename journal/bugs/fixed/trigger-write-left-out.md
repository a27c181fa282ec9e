# trigger-write-left-out: a trigger's write was dropped, so an earlier one won

**Status:** fixed.

**How it showed.** A trigger set a road to "flooded", which its device already held, later than another device had set it to "open". Every replica
showed "open". And a trigger that set `edited_by = author()` for a policy was forbidden on its member's second update.

**Cause.** SQLite's hook gives a row before and after, and not the statement that changed it. A trigger's column counted as written only if its value
changed.

**Fix.** Each stored trigger calls a function before each of its writes, and when it leaves, by `RAISE(IGNORE)` too. The sandbox keeps a stack of the
running statements, and so knows the `SET` behind each change. The hook's depth tells a foreign key's action from the statement that set it off. See
internal/store/sandbox/clause.go.

**Test.** `TestATriggerWritesWhatItSets` and `TestATriggerSetsWhatAPolicyDemands` in intent_test.go. Without the fix they fail with the earlier value,
and with "forbidden". The first reproduction now passes.
`TestAConcurrentWriteMergesAsItsSQLSays` in internal/testing/differential compares two devices with SQLite, on random views, triggers and upserts.

**Cost.** A function call for each statement of a trigger. The triggers in tables.db are spelt differently. A policy must now allow every column that
a trigger names, as for any statement.

**Attempts to break it.** An independent check ran a foreign key to the same table, `UPDATE FROM`, and a trigger that is left by a
`RAISE(IGNORE)` in a view. The last left a stale frame, and made an addition a recount: see [view-hides-counter-intent](view-hides-counter-intent.md).
