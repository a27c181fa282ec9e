# cut-log-export-passes-for-whole: a file from a log that was cut filled a new device with a part of the database

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A member's log was cut at damage, and it refused reads and a backup. But `export --except` wrote what lay before the cut. A new device imported that and answered with 136 of 300 rows. A third filled from it, and both said `"synced": true`.

**Cause.** An export named its parts only if the folder was still being filled. That was a gap in the fix of [exported-part-passes-for-whole](exported-part-passes-for-whole.md).

**Fix.** While a log is damaged, its exports name the root and each of their groups as parts. The file still carries what it has.
A copy that is waiting needs no such note. It holds a state from which its device had answered, as any device does that has been offline.

**Test.** `TestTheFileOfACutLogFillsNoFolder` in filling_by_file_test.go fails without the fix with "it answers with".

**Cost.** Availability: an empty folder that imports such a file waits for a peer, a file with the rest, or `--accept-old-disk`.

**Attempts to break it.** An independent check found a further cost. A hub that is already filled, and gets its first rows of a group from such a file, holds that group as a part although later files bring the rest. The devices that it then enrols there wait without end. The founder, which had the group whole, was not affected. See [cut-log-stick-leaves-part-for-good](cut-log-stick-leaves-part-for-good.md).
