# cascade-misses-stolen-row: a row that a thief deleted inherits, if one transaction deletes its grandparent and enters it again

**Status:** fixed.

**Found by.** The work on [later-delete-outlasts-thief](later-delete-outlasts-thief.md), with the independent check's random search on real processes. The build before that fix has it too.

**How it showed.** A thief deletes a row with a count of 400. One transaction deletes that row's grandparent, and enters the row elsewhere with 5. After the revocation it has 405, where two transactions give 5.

**Cause.** For a row that did not show, the writer stopped at the first ancestor that still showed in the tables. It did not ask whether its own transaction had hidden that one.

**Fix.** It asks, if the transaction has deleted or replaced any row before the insert.

**Test.** `TestARowThatACascadeWouldHaveReachedButForAThiefInheritsNothing` in netting_test.go.

**Cost.** Such an insert reads up to 32 more ancestors. The row still inherits if the delete is further above it than that, if the transaction also moves or replaces
an ancestor in between, or once deletes and such inserts have taken 16 turns in it. Nothing is lost in those cases.

**Attempts to break it.** An independent check ran 104 new random histories of a thief and two honest devices on real processes, and compared the rows after the revocation with SQLite's. None differed.
