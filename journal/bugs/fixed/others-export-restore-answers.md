# others-export-restore-answers: a device with no ticket that was restored from another device's export answered without its own writes when cut off

**Status:** fixed.

**Found by.** The author of the fix of [early-export-without-ticket](early-export-without-ticket.md), by reasoning. An independent check then showed it on real processes, three times of three. It is what remains of that bug, and that fix did not cause it.

**How it showed.** A device was enrolled with `grant`. The founder made an export, and then acknowledged the device's first write. The export was imported into a folder with only the device's key, which was started while the founder was away.
After 5 s it answered without its own write, with `"synced": false`, which breaks P7 and P16. Its next write forked its key. Nothing was lost. From its own export of the same moment, it waits.

**Cause.** `noteRestore` in internal/node/files.go knows a restore by the device's own operations, its `joined.json`, or its key in the file's end mark. Here there is none of them.

**Fix.** The key and the file are the same as at a first join by file, but the folder need not be. A folder that makes a key now names it in the file `new-key`, and removes that once it holds a database.
An import into an empty folder is a restore unless that file names the folder's key. So a first join by file, which begins with `tidewatch id`, is as it was.

**Test.** `TestADeviceWithNoTicketWaitsAfterAnothersExport` in catchup_test.go fails without the fix with "it answers with". `TestAFirstJoinByFileNeedsNoPeerUntilTheKeyHasBeenUsed` holds the other side.

**Cost.** Folder: one more file. Availability: a key that was made elsewhere and put in the folder counts as used. After a first join by file it waits for a peer or `--accept-old-disk`, unless whoever put it there also writes `new-key`, as the outside check does.
A copy of the whole folder from before it held a database has that file too: see [early-copy-passes-for-new](early-copy-passes-for-new.md).

**Attempts to break it.** An independent check joined by file in eight ways: before the grant, during `serve`, after a cut file, with a staged folder, and with `new-key` written by hand, among others. None waited. The bug remained in a folder that a peer had begun to fill before the import, and in a copy of the folder from before it held a database.
