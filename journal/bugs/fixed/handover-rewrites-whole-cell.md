# handover-rewrites-whole-cell: a handover undid edits to the owner's cell, and kept a thief's, with no sign

**Status:** fixed, as a conflict that a person settles.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A shift's volunteer shared a `CHECK` with its shelter. After a replacement, an offline edit of the shelter was in no row. A thief's edit, or its claim to a free shift, outlasted the cut that cancelled it. No conflict was listed.

**Cause.** An owner outside the primary key is handed over by an update, which sets the whole cell. Only a delete with an insert counted as a handover.

**Fix.** An update that puts another key in place of an owner whom its writer knew to be revoked is a *rewrite*. It is listed as `copied` while the cell differs from its last other live write, with the new owner in place of the old. Corrections and dismissals are as for [any copy](../../handover.md).

To date the update just after the write that it copies would have kept the thief's value, and an edit on its way would have given the row back to the lost key.

**Test.** rewrite_test.go, in internal/testing/acceptance/members.

**Cost.** The fold looks up a table's owners for each update. A row whose owner has been updated is read whenever conflicts are listed.

**An independent try at breaking it.** 208 of those moves, offline edits, two replacements in turn, and foreign keys in the owner's cell; all held but a SET NULL key whose parent a thief had deleted (handover-keeps-thiefs-null).
