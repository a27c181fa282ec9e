# star-view-amounts-refused: a sound addition through a view with a star, a `UNION` or an `ORDER BY` of the counter is refused

**Status:** open.

**Found by** an independent check of the fix of [trigger-difference-erases-additions](fixed/trigger-difference-erases-additions.md), which caused it. b0b9117f takes these writes.

**How it shows.** A view is `SELECT *, 0 AS given, 0 AS taken FROM t`, and its trigger says `SET n = n + new.given - new.taken`. `UPDATE v SET given = 2` is refused as a row that is saved back with another count, and the error names neither the trigger nor the rule. Nothing is lost.
The same happens if the view has `ORDER BY n` or a `UNION ALL`, or if a trigger passes the amount through `INSERT ... SELECT ... ORDER BY n`. A view that lists its columns, and has neither clause, works.

**Cause.** `resultColumns` in internal/store/sandbox gives each column the whole query if that has a star or is a compound, and otherwise all that follows `FROM`, with the `ORDER BY`. So the constant `taken` seems to come from the count.

**Why it is open.** It was found too late to test a change to a guard against lost additions, and no fix has been tried. One would match the items around a star by position, split a compound into its queries, and leave out the `ORDER BY`.

**Test.** `TestBugAnAmountPassesThroughAViewWithAStar` in internal/testing/acceptance/rows.
