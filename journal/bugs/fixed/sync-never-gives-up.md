# sync-never-gives-up: the command sync never ended on a link that kept breaking

**Status:** fixed.

**How it showed.** Through a proxy that reads 12 KB a second, the link broke about every 15 s, before one write of 400 KB had crossed. `sync` was still running after nine minutes.

**Cause.** Every change in a link's count of bytes was taken for movement, also when a new link sent the same bytes again. The link broke because of [slow-reader-breaks-link](slow-reader-breaks-link.md). Through one that buffers, the same write crossed in 35 s.

**Fix.** Bytes count only beyond the most that a link to that peer has carried since anything was last saved or acknowledged.

**Test.** `TestSyncGivesUpOnALinkThatKeepsBreaking` in internal/cli/sync_test.go. It fails without the fix with "sync has not given up".

**Cost.** None known.

**Attempts to break it.** An independent check read it, and found that a new link which does get further could be taken for stalled: see [sync-gives-up-after-reconnect](sync-gives-up-after-reconnect.md).
