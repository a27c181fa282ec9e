# early-export-without-ticket: a device that was enrolled with `grant`, and is restored from an export older than its first write, answers when cut off

**Status:** open.

**Found by.** The author of the fix of [early-export-restore-answers](early-export-restore-answers.md), of which this is what remains.

**How it showed.** In a test, such a device imported its backup, and started while its peer was away. After 5 s it answered without its own later write.

**Cause.** The key and the file are just what they would be at a first join by file, after which a device must work with no peer.

**What was tried.** Only reasoning. To take every first import for a restore would stop a new device that has no network, and warn it before each write.
An export could say which device made it, in a note of its end mark. That was not built. An export that is made after the first write is safe.

**Test.** `TestBugADeviceWithNoTicketAnswersFromAnExportOlderThanItsFirstWrite` in bug_early_export_without_ticket_test.go is expected to fail, with "it answers with".
