# indirect-counter-recount: an addition through a view erased other devices' additions

**Status:** fixed.

**How it showed.** A shelter had 100 guests, and another device added 10. `UPDATE a_view SET guests = guests + 1` then left 101 everywhere. So did
`old.guests + x` in a view's trigger, and a generated column of the counter that was read through a join.

**Cause.** Whether a `SET` reads its counter was judged by the counter's own name in its own table. A value that came from it by way of a view's row
or a generated column passed for a recount.

**Fix.** A generated column that depends on the counter counts as the counter, in a join, a subquery or a trigger's row. In a view's trigger, SQLite
is asked where each `old.` and `new.` column comes from, and the client's own `SET` is followed. If the value may come from the counter and would
change it, the statement is refused, and the error says how to write a trigger that adds. A recount through a view, and an update of its other
columns, still work.
The same goes for a `REPLACE`, or an upsert's `excluded.` value, whose rows are made by reading the counter.

**Test.** `TestAnAdditionIsNeverTakenForARecount` in intent_test.go. Without the fix its refused cases end with a count of 101 or 99. The first
reproduction now passes.
`TestAConcurrentWriteMergesAsItsSQLSays` in internal/testing/differential compares two devices with SQLite, on random views, triggers and upserts.

**Cost.** A computed column of a view that reads the counter anywhere is taken to come from it, so some harmless recounts from such a column are
refused. That refusal comes when the row changes, so it aborts an interactive transaction.

**Attempts to break it.** An independent check ran 16 more statements against an earlier addition: aliases called `old` and
`excluded`, row values, `UPDATE FROM`, a common table expression, `USING` joins, a change of key under a foreign key to the same table, and writes to
a view. An insert into a view still made an addition a recount: see [view-hides-counter-intent](view-hides-counter-intent.md).
