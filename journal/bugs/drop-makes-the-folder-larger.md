# drop-makes-the-folder-larger: dropping a group can take more space than it frees

**Status:** open.

**Found by.** An independent check of every job at 12 million changes.

**How it showed.** A hub dropped a group of 2.25 million operations. Its log and indexes lost 0.56 GB, and it wrote 1.35 GB to `dropped.*.ops`. Each drop also adds 24 bytes to `journal.times` and its copy for every operation that stays, so to drop a small group only makes the folder larger.

**Cause.** The file has full forms, of about 600 bytes an operation, and has the whole group unless its latest writer is linked. And the new log's times of receipt are appended to a file that only grows.

**What was tried.** Nothing was built. A file of compact forms takes about 150 bytes an operation, but only one that begins with a signed statement may have those, and one bad bit then spoils the rest of what may be the only copy.
To leave out the copied operations' times, the journal must first tell a drop's renumbering from a cut, since `revoke --since` goes by that file.

Remove `dropped.*.ops` once [a peer has its operations](../../docs/protocol/folder.md#after-a-drop), which frees the larger part.

**Test.** `TestBugADropOfASmallGroupAddsToTheTimesOfAllThatStays` in internal/testing/acceptance/groups is expected to fail.
