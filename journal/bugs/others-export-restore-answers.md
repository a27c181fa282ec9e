# others-export-restore-answers: a device with no ticket that is restored from another device's export answers without its own writes when cut off

**Status:** open.

**Found by.** The author of the fix of [early-export-without-ticket](early-export-without-ticket.md), by reasoning. A tester then showed it on real processes, three times of three. It is what remains of that bug, and that fix did not cause it.

**How it showed.** A device was enrolled with `grant`. The founder made an export, and then acknowledged the device's first write. The export was imported into a folder with only the device's key, which was started while the founder was away.
After 5 s it answered without its own write, with `"synced": false`, which breaks P7 and P16. Its next write forked its key. Nothing was lost. From its own export of the same moment, it waits.

**Cause.** `noteRestore` in internal/node/files.go knows a restore by the device's own operations, its `joined.json`, or its key in the file's end mark. Here there is none of them.

**What was tried.** Only reasoning. The key and the file are just what they are at a first join by file, after which a device must work with no peer. To tell them apart, the operator would have to say which it is, or every first join by file would have to wait. Neither was built.

**Test.** `TestBugADeviceWithNoTicketAnswersFromAnothersExport` in bug_others_export_restore_test.go is expected to fail, with "it answers with".
