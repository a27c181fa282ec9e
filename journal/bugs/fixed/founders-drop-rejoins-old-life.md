# founders-drop-rejoins-old-life: a constraint that several founders drop brings an old row's counts back into a new one

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open for an insert that has no partings, and otherwise fixed under rules 3.

**Found by.** Reading, while lives were built.

**How it showed.** A shelter with 400 bottles is deleted, and entered again with 5. Two founders sign a change that drops the stock's foreign key. The row shows 405.
The proposal warns that hidden rows will show again, and the second insert is listed as an `entered_again` conflict.

**Cause.** A cascade is recorded nowhere, so only the foreign key hides the old life. Under rules 1 the new insert ended the old count by its cause. Under rules 2 it begins another life, and ends nothing.
A sole founder writes over each such life before the drop. Where several must sign, no device may make those writes by itself.

The constraint need not be the row's own. With towns, shelters and stock, dropping the shelters' foreign key brought a closed shelter back, and with it the 400 of a stock row that had been entered again elsewhere.
In that trial, deleting the stock row and entering it once more before the drop kept it at 5, since a delete ends every life of its key.

**What was tried.** These options were weighed.

| option | what happens |
| --- | --- |
| The proposal holds the purge | Covers only the root, one operation's size, and the rows that were hidden when it was drafted. A proposal with row changes is refused now, since a signer who lacks the schema cannot be shown them |
| The fold goes on hiding the lives that a dropped constraint had hidden | Covers every case, offline devices too. It is a new rule of the fold, and a revocation must still be able to undo what hid them |
| The device that submits runs the sole founder's purge | It also deletes the wholly hidden rows, which the signers were told would return |
| That device writes over only the lives that would rejoin a row which shows | Changes nothing that shows, and needs only the right to update those rows. The purge cannot find them as it is: it looks only at the tables that lose a constraint, and counts on having deleted the hidden parents |
| Refuse to propose or submit while such a life exists | Needs the same search. The way out is to delete each row and enter it again, which loses its children |

**Fix.** The fourth. The submitter applies the change to a copy of the tables (`tables.Rejoining`), and compares the lives that each key's row consists of, before and after. That covers returning parents at any depth
and a dropped `UNIQUE`, with no second copy of the rules of hiding. What it finds goes to the sole founder's purge, which writes over each such life and removes its children.
A submitter that may not write those rows refuses and names them, and so does one that lacks a group. Either can be forced.

The rehearsal showed two more ways to the same count. A sole founder who loosened a `CHECK` brought a filtered life back into a reused key, and that is now rehearsed too.
And a key whose old and new rows had both been removed returned as their sum. Such a key is deleted, since a write to a hidden row would claim its `UNIQUE` values and name its parents anew.

The rehearsal could not replace the sole founder's search for what a dropped constraint hides. It does not see a row that a thief's cascade hides as well, and revoking the thief would bring that row back.

**Cost.** The search reads every row's merge state once, and applies the change to the copy only if some key has had several lives. The proposal does not descend from the submitter's writes, so a replica that gets it first shows the sum until they come.
Like a sole founder's purge, it misses what an offline device has entered again, and that stays listed as `entered_again`. So does a life that only a later revocation lets return.

**Test.** rejoin_test.go in internal/testing/acceptance/rows, with a search in which no row that shows may change by the drop.

**The second fix.** The submitter's writes are [adjustments](../../adjustments.md), and a replica that got the drop before them showed the sum meanwhile. The proposal is signed before they exist, and the root cannot descend from a group.
Under rules 3 the new row's insert [parts from the old life](../../ties-and-partings.md), so no adjustment is needed: `TestADropThatArrivesBeforeItsAdjustmentsAddsNoOldCount`.

**What is left.** An insert has no partings if it was signed under rules 2, or if its device lacked the old life. The sum then still shows until the adjustments come: `TestBugUnderRulesTwoADropThatArrivesFirstAddsAnOldCount`.

To make the adjustments before the proposal is drafted was then built, and passed that test. But a draft then deletes for good, on one device's word, even if it is never submitted.
In a trial, a thief closed a shelter, and someone entered its water again. After one such draft, revoking the thief brought back none of the water's two orders, where it had brought back both. A lasting loss is worse than a passing sum, so it was left out.

**Nothing is left to try.** The submitter could refuse every drop that needs an adjustment, but the only way out is to delete each such row with its children, which is worse again.
A [parting by itself](dropped-key-keeps-thiefs-cascade.md) would be harmless in a draft, but needs rules 3, and failed its own trial. And no operation in the root can descend from a group's, so no order of writing helps a partitioned table.

**A device that lacked the old row.** Its insert may be a delivery or a total, as in [retyped-total-adds-up](retyped-total-adds-up.md). The submitter used to end the old life if it held that insert, so the count depended on who was online, and showed the sum until the adjustment came.
It now leaves such a life: the two add up everywhere and at once, and are listed as `entered_again`. The cost is that a drop can change a row that shows.
`TestARowThatReturnsIsListedWithOneWhoseDeviceLackedIt` tests that, and the search now compares the submitter with a replica that has the drop alone.
That search then found one more such adjustment: the delete of a key whose old and new rows had both been removed. A parting already keeps the old row out, so the new row now returns, and only a key with an insert of rules 2 is deleted.
