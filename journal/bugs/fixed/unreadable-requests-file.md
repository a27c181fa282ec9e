# unreadable-requests-file: one bad sector in the file of request ids blocked every start

**Status:** fixed.

**How it showed.** Every start failed with "reading request ids".

**Cause.** Any error in reading that file was fatal.

**Fix.** The file is then read by sectors, and one that fails eight times counts as empty, like one whose checksums fail. The latest answers come from the log in any case.

**Test.** `TestAnUnreadableFileOutsideTheLogDoesNotKeepAReplicaDown` in internal/node/repair_test.go. Without the fix the replica does not start. The first reproduction now passes.

**Cost.** The older answers in such a sector, 64 at most, are forgotten.

**Attempts to break it.** An independent check looked up old requests after a bad sector, and after a bad bit. They were forgotten, so a retry would have written twice: [damaged-ring-forgets-answers](damaged-ring-forgets-answers.md).
