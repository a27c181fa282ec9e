# revived-delete-misses-copy: a delete that a wider cut revived left the handed-over row in place, with no sign

**Status:** fixed.

**Found by.** Setting [the rule of handovers](../../handover.md) against each way of moving a cut.

**How it showed.** A phone deleted its row, and was replaced with a cut that cancelled the delete. The row went to the new phone. The cut was then widened to keep the delete. The row stayed, and no conflict was listed.

**Cause.** A copy was compared only with the writes that its handover had taken for live. A revived update is listed by itself, as stranded, but a delete never is.

**Fix.** A copy is listed, as one with no original, while a delete of the old row is live that the handover took for cancelled. That missed [a delete on its way](handover-undoes-delete.md).

**Test.** `TestACopyIsListedWhileADeleteThatItsHandoverTookForCancelledIsLive`, in internal/testing/acceptance/members.

**Cost.** A person must delete the row or dismiss the conflict, since the new phone may have worked on the row.

**An independent try at breaking it.** 216 of those moves, over inserts, deletes and replacements; no row was wrong without a conflict or a warning.
