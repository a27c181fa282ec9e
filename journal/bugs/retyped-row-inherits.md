# retyped-row-inherits: thieves can make a row that is entered again after an honest cascade inherit its old counts or children

**Status:** open.

**How it showed.** In three ways, each of which gave the right rows at b834b71. Nothing is lost, and a delete or a recount mends the row.

1. A thief revokes the coordinator who stocked a shelter and then closed it. Somebody enters that stock while her work is cancelled. After the thief's revocation it shows 405, and not 5.
2. A child names the generation of one thief, who has been revoked, and a second thief has deleted it when its parent is typed in again. It comes back with the second revocation. The judge of thefts meets this with seed 52047.
3. A thief who is not yet revoked sets the foreign key of the old row 8 times. After the revocation the retyped row has the old children.

**Cause.** A cascade is recorded nowhere, so the insert has to say what ended the old row, and the writer cannot always do so. In the first case her operations are leftovers, which may not be parents. In the second it sees no child that names the cancelled generation, and so does not exceed that.
In the third the honest write is beyond the bounds of its search.

**What was tried.** For the second, always exceeding cancelled generations was run. It cures seed 52047, and brings back [retypers-end-one-another](retypers-end-one-another.md), which loses deliveries.
For the third, cancelled writes no longer fill the bounds ([long-history-fakes-cause](long-history-fakes-cause.md)). A share of them for each author was reasoned about: it would read whole histories at every insert, and puppets would fill it.
For the first, naming leftovers would make every replica store a thief's cancelled work whenever a key that it had used is entered.

**Why the fixes stay.** At b834b71 every such insert ended the old row for good, which is right in these three cases. It is also why one volunteer could make honest rows and deliveries vanish, which was worse.

**Test.** `TestBugAThiefsRevocationMakesARetypedRowInherit`, `TestBugTwoThievesMakeARetypedRowInheritAChild` and `TestBugAThiefsManyMovesMakeARetypedRowInherit` in bug_retyped_row_inherits_test.go, which are expected to fail.
`mayInherit` excuses the first from the judge. The second is not excused, so a long search can meet it.
