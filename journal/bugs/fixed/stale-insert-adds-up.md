# stale-insert-adds-up: an insert under a deleted parent is added to a new row with its key, if that row's writer had not seen it

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open under rules 1, and fixed under rules 2. An earlier fix caused worse bugs, and was taken out. This page is of foreign keys inside the primary key. For the others, see [stale-insert-merges-by-column](stale-insert-merges-by-column.md).

**Found by.** The work on [live-thief-parts-retypers](live-thief-parts-retypers.md), which had widened it. That fix stays, since its bug lost deliveries.

**How it showed.** A volunteer who is offline enters 400 bottles at a shelter. The founder closes that shelter, opens another under its key, and enters 5 bottles there. When they meet it has 405, though a new parent is promised to inherit no child of the old one.
The new row also gets the children of her insert, and her insert can bring the row back after the founder has deleted it. It needs no thief. Nothing is lost, and a recount or a delete mends it.

**Cause.** An insert after a cascade ends only the writes that it has seen, and two inserts of one key that have not seen each other add up. The fold asks whether any insert of the row has a reference that holds, and then counts them all.
The founder cannot sign that it ends all earlier inserts, since it cannot tell the volunteer's from one made under the new shelter.

**What was tried.** A fix was built in the fold, the protocol and all three models. The fold judged each insert by its own reference, and called one *stale* if its parent did not admit that.
A stale insert counted as ended, held up no children, and could not make its row show. Nothing was signed for this, so the insert counted again if the delete was cancelled. Keys on a cycle of primary keys were exempt.

That gave 5, and passed the tests that are now expected to fail. The judge of thefts passed 3,500 seeds, and replicas never disagreed in an independent check's 84 random histories on real processes. But the rule itself was wrong.

An insert is not always a new row. A `REPLACE` that saves a row back adds 0 to its counters, and keeps the children that SQLite leaves it, so it rests on the inserts before it. The fold could find those stale, and the `REPLACE` sound.
Two patches followed. The writer recounted if its own transaction had ended the parent, and the fold let stale inserts stand if the first sound one was a `REPLACE`. Neither covers what another device does meanwhile. The independent check then found these:

| bug | what the fix did |
| --- | --- |
| [saved-back-count-goes-zero](saved-back-count-goes-zero.md) | It turned a count of 400 into 0 |
| [stayed-child-lost-to-twin](stayed-child-lost-to-twin.md) | It hid a child that nobody had deleted |
| [replace-spoils-stale-cause](replace-spoils-stale-cause.md) | It made a writer read 42 after inserting 2 |
| [stale-insert-misreported](stale-insert-misreported.md) | It made the history and the change stream contradict the table |
| [dropped-key-revives-stale-count](dropped-key-revives-stale-count.md) | It changed a count when a foreign key was dropped |
| [upgrade-keeps-old-fold](upgrade-keeps-old-fold.md) | It changed what operations meant that had been signed already |
| [replaces-slow-under-reused-parent](replaces-slow-under-reused-parent.md) | It made each `REPLACE` read all those before it |

It also still let the new row inherit if one transaction had put the parent and the row back: [one-transaction-still-inherits](one-transaction-still-inherits.md).

A repair was reasoned about, and not built. Every `REPLACE` would sign which inserts it had seen, and a sound one would take over their counts and children. That should mend the first two.
But whether an insert counts would then depend on every later one, and the writer's causes would have to say so. The change stream reads only the log, so it cannot know what is stale, and each `REPLACE` would still read its row's history.
The old bug loses nothing and the new ones did, so the fix was undone.

A design that stays within one row was reasoned about later, and not built. Each new insert under a reused parent would sign a cause, and end every insert whose reference names only that parent's ended inserts.
A `REPLACE` would sign none, so it could not turn a count into 0. But it mends only the first test's case. A stale insert that is the later still stands, with its children, and brings a deleted row back. And every child of a reused parent would pay for a cause.

That design was then built as a prototype, in the writer, the fold and the slow model, with a stale insert barred from standing. It passed the first three tests of this bug, and 100 seeds each of the judge of thefts and of the slow model's histories. It was left out for these:

| case | without it | with it | right |
| --- | --- | --- | --- |
| A member enters a line of 400, and saves it back with its order. The founder replaces that order, and enters the line with 5 | 405 | 5 | 405 |
| `TestANewRowUnderALineThatWasSavedBackInheritsNothing` | 2, and no label | 42, and a label | 2, and no label |
| The stale insert's writer adds 30 to it, later than the new insert of 5 | 435 | 35 | 5 |

So it loses a count without a thief, as the first attempt did. The change stream also told of an overwrite that had not happened, and the last two tests of this bug still failed.
An update names no parent, and a writer's causes cannot foresee which inserts will prove stale. A cure must put the row's life into every update, and into causes.

**Fix.** Each insert begins a [life](../../lives.md) of its key, and a foreign key judges each life by itself. The life that was entered under the old parent is hidden, and gives the row no count and no child. Changes of rules 1 are one life, and still add up.

**Test.** The first five in acceptance/rows/stale_inserts_test.go, of which the first is the reproduction. Those in nested_keys_test.go hold what the earlier attempt broke.
Those in reopened_parent_test.go hold that revoking a thief restores the counts and children, with or without this bug.
`TestKeysInsidePrimaryKeysAgreeWithReplay`, in internal/store/tables, compares the fold with a plain replay on chains, pairs and cycles of such keys.

**What is still open.** `TestBugUnderRulesOneAStaleInsertAddsUp` in internal/testing/acceptance/rows/bug_rules1_test.go is expected to fail. Rules 1 are frozen, and no writer can refuse just the write that goes wrong.
The volunteer's history is that of any first delivery. The founder's is that of any shelter that is opened again, since her insert has not come.

A wider refusal was built: any insert with a counter or children, under a parent in its key that has been reused or replaced. It refused a write in 31 of the 78 stories of `TestUnderRulesOne`, all of which end rightly now.
One device no longer did what SQLite does (`TestRowsThatCascadesRemovedAreEnteredAgainAsInSQLite`), and one `REPLACE` by a thief would stop all first deliveries to a shelter. So it was left out. The cure is the raise.

Nothing is left to try under rules 1: a narrower refusal would have to tell apart two histories that are the same on the refusing device.
