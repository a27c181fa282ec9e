# view-amount-erases-additions: a difference that the client's own update of a view works out erases other devices' additions

**Status:** open.

**Found by** an independent check of the fix of [trigger-difference-erases-additions](fixed/trigger-difference-erases-additions.md), which missed it.

**How it shows.** A view's trigger says `SET n = n + new.total`. An app reads 40, another device's 4 arrive, and the app writes `UPDATE v SET total = 40 - n`. Both replicas then show 40, not 44.
Only `recount(x)` may do that, and [the rule](../../docs/protocol/sql.md#counters) refuses an amount that comes from both the count and a plain value of the client's. Have the app give the amount itself.

**Cause.** `followSets` in internal/store/sandbox takes the value in a client's `SET` for a plain one, even if that value reads the count.

**Why it is open.** It was found too late to test a change to the guard, and no fix has been tried. One would follow the client's expression as a trigger's is followed.
It must tell whether the expression has a plain value at all, or the sound `SET taken = n` would be refused too.

**Test.** `TestBugAClientCannotTurnASavedTotalIntoAViewsAmount` in internal/testing/acceptance/rows.
