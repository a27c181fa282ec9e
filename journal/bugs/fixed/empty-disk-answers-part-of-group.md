# empty-disk-answers-part-of-group: an empty disk answered from a part of a group whose carrier had stalled

**Status:** fixed.

**Found by.** The author of the fix of [empty-disk-answers-part](empty-disk-answers-part.md), who recorded it as a gap.

**How it showed.** A device of the north started with an empty disk. Its hub stalled half way through the north, and a member of the south brought the root. It then answered with half the north's rows, and named the group as unsynced.

**Cause.** The wait of an empty disk ended for all partitions at once, when any peer had been caught up with in any.

**Fix.** The gate notes which groups each peer has filled. It stays shut while a followed group is unfilled of which the log holds something.
A group of which nothing has come is given up on as before, and is named as unsynced. It may have nobody else in it.

**Test.** `TestAnEmptyDiskDoesNotAnswerFromAPartOfAGroup` in filling_test.go fails without the fix with "it answers with".

**Cost.** Availability: such a device answers only `stale` reads until it meets a carrier of that group, or is started with `--accept-old-disk`. That holds for a hub too, if a group's only carrier leaves half way, or lies.

**Attempts to break it.** An independent check found that this fix has caused two waits without end in plain use: [new-devices-wait-for-each-other](new-devices-wait-for-each-other.md) and [handed-group-never-fills](handed-group-never-fills.md). The first is cured, since an offer alone no longer counts, and nobody has attacked that change. The second has since been fixed too.
