# first-backup-passes-for-latest: a copy from before the first grant answered and forked its key

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A founder's folder was copied before anyone was enrolled, and restored later. It answered at once without its later writes.

**Cause.** A copy counted as old only if it knew of a peer or of another member. A copy cannot know what came after it.

**Fix.** Every copy is old.

**Test.** internal/cli/testdata/copy.txtar, whose first folder has no other member.

**Cost.** The owner of a database with one device has to give `--accept-old-disk` once after copying its folder.

**An independent try at breaking it.** Restored a folder that had only made its key, with its peer up; its first answer had its write.
