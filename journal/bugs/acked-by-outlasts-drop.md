# acked-by-outlasts-drop: `acked_by` names a peer that has since dropped the group

**Status:** open.

**How it showed.** A laptop acknowledged a write and then dropped its group. The writer still listed it, though the guarantees say that the write is on the disk of each honest peer there. Another follower had confirmed that it has the write, so nothing was lost.

**Cause.** An acknowledgement is never taken back.

**What was tried.** Nothing was built; two ways were reasoned about. A message that takes it back reaches only the writers who are linked, and the writer is often away. And a device that keeps all that it has acknowledged frees nothing by a drop. While drops exist, the promise can hold only for as long as the peer keeps the group.

**Test.** `TestBugAckedByNamesAPeerThatHasDroppedTheGroup` in bug_acked_by_outlasts_drop_test.go, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.
