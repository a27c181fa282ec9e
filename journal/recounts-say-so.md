# A recount says so

## The problem

[The earlier rule](saved-rows.md) took a statement that set only counters for a recount, and traced values through views and triggers to tell a recount from a saved row.
Three more ways of saving a row erased additions on real processes of b0b9117f: a row of only counters, a view whose trigger used an upsert, a join or a new insert, and a `REPLACE` that found its row by a `UNIQUE` column.
The tracing had already been mended four times, and no tracing can tell apart two intents that send the same text.

## The rule

Only `SET n = recount(x)`, in the client's own statement on the table, is a recount. A trigger may add. Every other way of giving a counter a value must leave the count as it is, which is judged on the captured rows.
That holds across a delete and an insert in one statement, and no statement may put a row of another key in a counted row's place. Only the writer changes, so the rule needs no rules number.

## The options

| option | why it lost |
| --- | --- |
| Warn of a table that has only a key and counters | An ORM that sends only the changed columns sends the same statement for any table |
| Refuse every plain value, even the one that is held | An ORM could no longer save any row that has a counter |
| Allow `recount()` in a trigger | `SET n = recount(new.n)` makes a recount of every row that is saved through the view |
| Let no update of several columns of a view change a count | It refuses `SET note = 'x', n = n + 1`, and lets `SET n = 40` through a trigger that adds `new.n - old.n` |
| Refuse any statement that removes a counted row and inserts another | It refuses a trigger that keeps daily totals and prunes old ones. So that is refused only for `REPLACE`, and through a view that shows the counter |

The first guess was that forbidding recounts in triggers would be enough. But a trigger that adds `new.n - old.n` subtracts the additions that a stale save lacks, and can pass that amount through any table.
So a plain value for a view's reading of a counter pins that counter for the whole statement. SQLite cannot say where a computed column comes from, so one counts as a reading if a trigger uses its old value.

The search then found a trigger that adds `new.n - (SELECT n ...)`. The probe that asks SQLite what an expression reads had stopped at the first missing name.
Such an amount pins the counter too. A trigger could still [work out that difference in one statement and add it in another](bugs/fixed/trigger-difference-erases-additions.md), if the client inserted into the view or set a computed column.
So the plan now follows values from column to column, and pins a counter if both its count and a plain value of the client's can reach an amount. Three simpler rules were reasoned about, and lost:

| option | why it lost |
| --- | --- |
| Pin a counter that any of the triggers reads | It refuses a trigger that logs the count beside an amount, and any audit of the table |
| Pin it if the count alone reaches an amount | It refuses `n = n - old.n` in a delete, where the client gives no total |
| Apply the rule to tables' triggers too | It refuses a trigger that moves one row's count to another. And nobody reads a count from such a table, to save it back |

The first version missed the tables in an update's `FROM`, which the search found on 2 of its 60 seeds. An independent check then found it both too lax and too strict. It took `new.n` and `old.n` to cancel out wherever they stood, which let `coalesce(new.total, new.n) - old.n` through, and it passed over views that hide the counter.
And it went by bare names, so it refused an amount from another table's column of the counter's name, or from any computed column. It now pairs the terms of a sum, and resolves names by scope.
It also asked SQLite about every column, for every counter, in every round. A view of 30 columns then took so long to plan that its connection was dropped, so each write cost 120 ms. It now works back from the additions, and reads each view once.

A save of only counters at first made no operation, since it sets nothing. An old program that confirmed a count in that way would then have lost its meaning with only a warning. It now adds 0, so that the `saved_back` conflict is listed.

## The cost

Every program that recounts must say `recount(x)`, and a trigger that recounted must be rewritten. Both get an error that names the new form, unless the value is the one that is held.

Writes are no slower. In three alternating runs of `BenchmarkWrite` in internal/store/sandbox, on a crowded machine, an update took 30 to 35 µs before and 30 to 36 µs after, with 63 allocations in both.
