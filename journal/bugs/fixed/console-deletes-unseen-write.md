# console-deletes-unseen-write: the console's Delete removed a row that had changed since it was shown

**Status:** fixed.

**Found by** an independent reading of [editor-overwrites-newer-value](editor-overwrites-newer-value.md).

**How it showed.** A delivery arrived while the question was open. The row went with it, and no conflict was listed, since the deleting replica held the delivery.

**Cause.** Only Save compared the row with what the editor had shown.

**Fix.** Delete reads the row again. If any column differs, it says which, and asks once more.

**Test.** `TestTheEditorDeletesOnlyARowThatItHasShown`, in e2e/console.

**Cost.** One more query. A write that arrives between that query and the delete still goes unmentioned.

**An independent try at breaking it.** An integer beyond 2^53 rose by one, a BLOB changed, and NULL became empty text, while the question was open; it asked again each time.
