# empty-disk-answers-part: a replica that came back with an empty disk answered from a part of the history, if its peer paused

**Status:** fixed.

**Found by.** An independent check that recorded what clients were told while real processes failed.

**How it showed.** A replica that had counted 3,000 rows lost its disk, and started from its key. Its peer was paused for 7 s during the download. It then said that it was ready, and counted 511, with `"synced": false`.

**Cause.** It gave up on a peer that had stalled, as a replica with a good disk does. Only a proof of a write of its own kept it waiting.

**Fix.** Once peers have begun to fill a folder that was empty at the start, it waits until it has had all that one of those or some member had. It remembers that in `peers.json`, which is written beside the log and not before it.
A `join` ends as soon as it has its grant, which descends from all that the inviter had, so that ends the wait too. At first it did not, and the outside check found a joined device that would not answer offline.
That check also killed a device just after it had caught up, which then waited again. So the file is now written at once.
The peer could carry only the root, which left [empty-disk-answers-part-of-group](empty-disk-answers-part-of-group.md). The rule for `join` has since been replaced: see [rejoin-ends-before-history](rejoin-ends-before-history.md).

**Test.** `TestAnEmptyDiskDoesNotAnswerFromAPartOfTheHistory` in catchup_test.go fails without the fix with "in run 0 it answers".

**Cost.** Availability: a device whose first download is cut off answers only `stale` reads until it meets a member again, or is started with `--accept-old-disk`. A field in `peers.json`.

**Attempts to break it.** An independent check paused the only peer while a group came, and the replica waited. But it still answers from a part if it is linked to another empty disk (empty-disks-vouch-for-each-other), in a command without `serve` or a start without `--peer` (command-forks-half-filled-folder), and after a join with its old ticket (rejoin-ends-before-history).
