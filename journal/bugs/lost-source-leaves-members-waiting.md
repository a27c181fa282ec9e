# lost-source-leaves-members-waiting: if the last whole copy of a group is lost during a download, its members never answer

**Status:** open.

**Found by.** The outside check at ac814dc: `run -seed 12003 -groups -discovery -replicas 4 -deliveries 0 -faults "empty disk,old disk"`, which broke `recovers` and `converges`.

**How it showed.** The two members of the south had their disks replaced within 1.3 s of each other. Both then answered `catching_up`, with "it has only a part of the database", until the run ended 110 s later.

**Cause.** A download is completed only by a source as good as the one that began it. That the last such source was wiped in the middle of one is inferred from the times of the faults and that message, and was not traced in the record.
Whether 7a117e8e fails the same run was not tried. It completed a download from lesser sources, so the fix of [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md) has probably widened this.

**What was tried.** Nothing was built. The members cannot tell a source that is lost from one that is away, and for that one they must wait, or they would answer from a part. They could tell if the source's own key came back with an empty disk, as it did here, and if they remembered which key that was. Until then, `--accept-old-disk` ends the wait.

**Test.** `TestBugMembersWhoseOnlySourceIsLostNeverAnswer` shows the wait without end, in a database without groups. Its source does not come back, so a fix of that kind would need it to.
