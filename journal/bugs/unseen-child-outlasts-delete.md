# unseen-child-outlasts-delete: a child that names a thief's generation outlasts a delete whose writer had seen neither

**Status:** open.

**How it showed.** A thief raises a shelter's generation, and an honest volunteer who has heard of that records a delivery there. Somebody who holds neither operation deletes the shelter and enters another under its key.
The delivery shows at the new shelter. Nothing is lost, and deleting that row ends it.

**Cause.** A generation only approximates the question whether a child's writer had seen a delete. The child names a greater number than the delete has, though it never saw that.

**What was tried.** [delete-too-shallow](delete-too-shallow.md) cures the case in which the deleter holds the child. For the rest, three rules were reasoned about. Comparing times as well fails to a thief's clock, and can hide honest children.
A list of the deletes that the child has seen can be filled by the thief. Asking whether the delete is in the child's past is exact, but the fold has no way to answer that at a bounded cost.

**Test.** `TestBugAnUnseenChildOfAThiefsGenerationOutlastsADelete` in bug_unseen_child_outlasts_delete_test.go, which is expected to fail.
