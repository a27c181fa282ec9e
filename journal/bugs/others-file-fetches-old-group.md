# others-file-fetches-old-group: a file that was made for another device's holdings counts as fetching a group

**Status:** open. It is what the fix of [refused-file-fetches-old-group](refused-file-fetches-old-group.md) leaves. That fix did not cause it.

**Found by.** A tester who attacked that fix, on real processes.

**How it showed.** A second founder held an old south, and was rightly refused a revocation. It imported a file that a member had made for the first founder's holdings. Its one write built only on the old row, so nothing was refused.
`revoke --keep-all` then cancelled three settled rows with no warning, though the file's writer had them all.

**Cause.** `isVouched` in internal/node/fill.go does not ask whose holdings a file was made for.

**What was tried.** No fix was built, for lack of time. The importer would have to know that it has all that the file leaves out, which [holdings-files-leave-empty-group-unmet](holdings-files-leave-empty-group-unmet.md) needs too.

**Test.** `TestBugAFileForAnothersHoldingsFetchesAGroup` in bug_others_file_fetches_old_group_test.go is expected to fail.
