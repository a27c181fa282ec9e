# own-cascade-outlasts-thief: a row that one transaction cascades over and enters again loses its old counts and children, though a thief had put it there

**Status:** fixed.

**Found by.** The work that replaced the netting, by having its search also revoke the other device.

**How it showed.** A thief moves a card with a count of 400 to a list. The founder, in one transaction, deletes that list and enters the card again with 5. After the revocation it has 5, where two transactions give 405.

**Cause.** Such an insert had a cause that always holds, since the cascade was its own. But the cascade reached the row only by the thief's write.

**Fix.** The cause is worked out as for a later transaction, through ancestors that still show in the tables. It always holds only where that explains nothing, as when the transaction itself had moved the row.

**Test.** `TestARowThatIsEnteredAgainWithItsCascadeGetsItsCountsBackFromAThief` in netting_test.go.

**Cost.** Such a transaction reads the histories of the row's ancestors, and may wait for an earlier one's fsync.
The cause still always holds if it would need more than 13 terms, since a cause that is cut short would let the new row inherit at once.

**Attempts to break it.** An independent check found [own-cascade-makes-child-inherit](own-cascade-makes-child-inherit.md), which this fix caused. It also found [later-delete-outlasts-thief](later-delete-outlasts-thief.md), which this fix left. 7,700 transactions by eight clients at once matched SQLite.
