# stale-insert-adds-up: an insert under a deleted parent is added to a new row with its key, if that row's writer had not seen it

**Status:** open.

**How it showed.** A volunteer who is offline enters 400 bottles at a shelter. The founder closes that shelter, opens another under its key, and enters 5 bottles there. When they meet it has 405, though a new parent is promised to inherit no child of the old one.
It needs no thief. Nothing is lost, and a recount mends it.

**Cause.** An insert after a cascade ends only the writes that it has seen, and two inserts of one key that have not seen each other add up. With generations the result was 5 if the founder had held an old row with that key and wrote later, and otherwise 405.
So the fix of [live-thief-parts-retypers](live-thief-parts-retypers.md) has widened this.

**What was tried.** It was only reasoned about. The founder cannot sign that it ends all earlier inserts, since it cannot tell the volunteer's from one made under the new shelter: that was the old bug. Only their references differ, so the fold would have to leave out an insert
whose own reference does not hold. [The journal](../stamps-and-theft.md#options) says what stands in the way of that, under its third option.

**Why the fix stays.** The old bug was worse, since it lost deliveries.

**Test.** `TestBugAnUnseenInsertUnderAnOldParentIsAddedToTheNewRow` in bug_stale_insert_adds_up_test.go, which is expected to fail.
