# explain-answers-from-old-copy: a restored folder that waits calls an operation live that it has cancelled

**Status:** open.

**Found by.** An independent try at breaking [the one rule](../one-rule-for-old-disks.md), on real processes.

**How it showed.** `explain` and `GET /v1/ops` gave the old log's verdict, with no mark.

**Cause.** Those calls are refused only for an operation that the folder lacks.

**What is left to try.** Refuse them while the folder is old or cut, with a `stale` form for those who watch a replica catch up, as `join` and the outside check do. It has not been tried.

**Test.** `TestBugAWaitingCopyCallsLiveWhatItHasCancelled` in internal/testing/acceptance/catchup/bugs_test.go.
