# cut-log-stick-leaves-part-for-good: no file could complete a group that the file of a cut log had begun

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [cut-log-export-passes-for-whole](cut-log-export-passes-for-whole.md), which caused it, on real processes.

**How it showed.** A hub that had joined by file got its first rows of the north from a member whose log was cut. The member was mended and brought the rest.
The hub had all 150 rows, but called the north a part in every export and on every link. Each device that it enrolled there answered `catching_up` without end.

**Cause.** Only a folder that was still being filled let a file complete a group that was begun.

**Fix.** A file completes a provisional part in a filled folder too, if nothing of it is refused, its writer neither lacks the group nor calls it a part, and it has each of the part's heads or a child of it.
So a file that is older than the part completes nothing.

**Test.** `TestAFileWithTheRestCompletesAGroupThatACutLogBegan` in filling_by_file_test.go fails without the fix with "it does not answer".

**Cost.** None that is new. If the folder has work in the group that the writer lacks, a file must first go the other way. A file made with `--except` may leave a head unnamed, and a whole export then does it.

**Attempts to break it.** An independent check gave the hub a backup from before the part, its own export and a file that was cut short. New devices waited after each, and had every row once the mended member's `--except` file had come.
