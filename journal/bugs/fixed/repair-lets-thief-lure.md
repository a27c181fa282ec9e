# repair-lets-thief-lure: after a repair or a restore, a thief's longer branch took over the owner's next write

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [thief-lures-writer-off-its-branch](thief-lures-writer-off-its-branch.md), on real processes.

**How it showed.** The owner wrote two operations, and a copy of its key wrote five after the first. The owner's second was damaged and came back from a peer, or the owner was restored from its export.
Its next write continued the thief's branch. Keeping through that write kept the thief's five, and cancelled the owner's second.

**Cause.** A device knew its own branch only by what it had written in its present log. An operation that came back counted as received, like the thief's.

**Fix.** The log marks such operations as *recalled*, and `ownTip` goes by those too (ledger/recall.go). A cut notes in `salvage.json` which of the key's operations were on the device's branch.
In a file that is imported, they are those that come first at each fork, since a device has its own write before any that forks it. A mark only moves the device further along its branch.

**Test.** `TestADeviceKeepsToItsOwnBranchAfterARepairOrARestore` in internal/node/branch_test.go. Without the fix each of its four cases fails with `notes are "123ac"`.

**Cost.** The log's marks have one more flag. A forked key that is restored from another device's export takes the branch which that device had first, and no longer the longest.
So does one whose backup was made after a repair that brought its write back behind the thief's. A device that has only its key has no record of its branch, and still takes the longest.

**Attempts to break it.** An independent check found that it holds through repeated, killed and file-fed repairs and a restore from the device's own export, but not after a drop of the group, or if the device links before it imports its backup (drop-lets-thief-lure). The fix has also caused two bugs: its flag makes an earlier build's log read as damaged (recall-flag-spoils-old-logs), and a restore from a hub's export cancelled five writes that the old rule kept (restore-takes-thiefs-first-branch).
Since [drop-lets-thief-lure](drop-lets-thief-lure.md) and [restore-takes-thiefs-first-branch](restore-takes-thiefs-first-branch.md) were fixed, a cut that rests on any of the guesses above is refused. That includes the restore in this bug's own reproduction, which now needs `cancel_unordered`.
