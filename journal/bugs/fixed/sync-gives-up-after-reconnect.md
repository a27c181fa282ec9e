# sync-gives-up-after-reconnect: the command sync took a new link for stalled until it had carried as much as the old one ever did

**Status:** fixed.

**How it showed.** By reading, and then in a test of the measure alone. After a link that had carried 50 MB broke, 200 KB of a large write on the next did not count as movement.

**Cause.** The fix of [sync-never-gives-up](sync-never-gives-up.md) compared a new link's bytes with all that the old one had carried, also before the last save.

**Fix.** It compares them with what the old link carried since that save.

**Test.** `TestSyncWaitsForANewLinkThatGetsFurtherWithAWrite` in internal/cli/sync_test.go. It fails without the fix with "at 200000 bytes, movement is false".

**Cost.** None known.

**Attempts to break it.** An independent check broke a link after 4.6 MB and slowed the next: downloads finished, and a link that always broke was given up on. With `--wait 6s` an upload was given up on too, probably because the proxy's buffers hid its progress; one on a link of 64 kbit/s that did not break finished.
