# peerless-restore-answers-at-once: a folder that was restored from an export, and was given no peer, answered at once without its own later writes

**Status:** fixed.

**Found by.** The outside check, which saw that the known issues left it out. It is what remains of [peerless-copy-answers-at-once](peerless-copy-answers-at-once.md).

**How it showed.** A device made an export, and then a write that its peer acknowledged. The export was imported into a folder with only its key, which was started with no peer.
It answered at once without that write, which breaks P16. A write that it makes then forks its key.

**Cause.** An export names no peers, so the folder remembers none. A replica that knows of no peer counts as alone, and waits for nobody.

**Fix.** A restored folder on the network is never taken to be alone. It waits, and the refusal names `--peer` and `--accept-old-disk`. That also holds if the file is imported while `serve` runs.
Much the same rule had been landed before, and 4eef18a0 took it back because many stories of the outside check failed. Nearly all failed in one helper, which gives a device's key and export to a second folder in order to compare the two.
That is a restore with no peer, and to expect an answer from it is to expect this bug. The helper and one story now pass `--accept-old-disk`, and assert what they did before.

**Test.** `TestARestoredFolderThatIsGivenNoPeerWaits` in catchup_test.go fails without the fix with "it answers with".

**Cost.** Availability: a restored device of a database that is synced only by files needs `--accept-old-disk` for its first `serve`.

**Attempts to break it.** An independent check restored devices with no peer, also by importing while `serve` ran, and across kills and a failed `sync`. Each waited. It found two more costs: `database/sql` has no option to accept the disk, and a device that is synced only by files needs the flag again after a file has brought back its later writes.
