# retyped-row-inherits: thieves can make a row that is entered again after an honest cascade inherit its old counts or children

**Status:** fixed.

**How it showed.** In three ways, each of which gave the right rows at b834b71. Nothing is lost, and a delete or a recount mends the row.

1. A thief revokes the coordinator who stocked a shelter and then closed it. Somebody enters that stock while her work is cancelled. After the thief's revocation it shows 405, and not 5.
2. A child names the generation of one thief, who has been revoked, and a second thief has deleted it when its parent is typed in again. It comes back with the second revocation. The judge of thefts meets this with seed 52047.
3. A thief who is not yet revoked sets the foreign key of the old row 8 times. After the revocation the retyped row has the old children.

**Cause.** A cascade is recorded nowhere, so the insert has to say what ended the old row. In the first case her operations were leftovers, which could not be parents, and so not in a cause. In the second the writer saw no child that named the cancelled generation, and did not exceed that.
In the third the honest write was beyond the bounds of its search.

**Fix.** A cause names operations by id, so it can mention leftovers, and an insert ends cancelled writes that it has seen too. A child names its parent's inserts, so a thief's number no longer carries it past an ending. Each author has its own share of what the writer weighs. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.
Dozens of stolen keys can still outnumber a cause: [many-keys-row-inherits](many-keys-row-inherits.md).

**Test.** `TestARetypedRowInheritsNoCountsThatAThiefHadCancelled`, `TestARetypedRowInheritsNoChildThatTwoThievesHadHidden` and `TestARetypedRowInheritsNoChildHoweverOftenAThiefMovedIt` in retyping_test.go. Without the fix the first gives 405 for 5, and the others an assignment. The judge of thefts no longer excuses such rows.
With longer stories it found that two thieves' deletes could still fill a cause (seed 130138, `-size 400`). `TestTwoThievesDeletesCrowdNoHonestCascadeOutOfACause` holds the cure of that.

**Cost.** The format of a change, as that page says.

**Attempts to break it.** An independent check ran a thief's padded cause and a thief's clock against the new causes. Both lost honest counts: [padded-cause-outlasts-thief](padded-cause-outlasts-thief.md) and
[thiefs-clock-fakes-cause](thiefs-clock-fakes-cause.md). After those fixes the judge of thefts passed seeds 5000 to 5149, and 2,000 from 700000.
