# unseen-child-outlasts-delete: a child that names a thief's generation outlasts a delete whose writer had seen neither

**Status:** fixed.

**How it showed.** A thief raises a shelter's generation, and an honest volunteer who has heard of that records a delivery there. Somebody who holds neither operation deletes the shelter and enters another under its key.
The delivery shows at the new shelter. Nothing is lost, and deleting that row ends it.

**Cause.** A generation only approximated the question whether a child's writer had seen a delete. The child named a greater number than the delete had, though it never saw that.

**Fix.** A reference names inserts by author and depth, and holds only while one of those follows the last delete. A thief's depth says nothing of anyone else's inserts. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.
If over 32 keys have live inserts of one row, the shallowest are named by depth alone: see [many-keys-row-inherits](many-keys-row-inherits.md).

**Test.** `TestADeleteEndsAChildThatItsWriterHasNotSeen` in retyping_test.go. Without the fix the delivery shows at the new shelter.

**Cost.** The format of a change, as that page says.

**Attempts to break it.** An independent check read the rule and the writer, and found nothing beyond what the entry admits. The search under [live-thief-parts-retypers](live-thief-parts-retypers.md) holds the fold to that rule, with crafted references.
