# small-log-blocks-start: a log of under 4 KiB with a bad sector kept its replica down

**Status:** fixed.

**How it showed.** `Open` failed with the read's error, at every start.

**Cause.** If every sector of a log was unreadable, the fault was taken for the device's. One sector is all of a small log.

**Fix.** That rule now needs at least two sectors. The one is set aside whole like any other, and salvaged if it can ever be read.

**Test.** `TestALogOfOneUnreadableSectorOpens` in internal/store/oplog/unread_test.go. It fails without the fix with "injected I/O error".

**Cost.** Such a log has no other sector by which to tell a passing fault of the device, so that now leads to a repair, which loses nothing.

**Attempts to break it.** An independent check started twice with a log of 1 KB unreadable, and then with the fault gone. The unsent write in it reached the peer.
