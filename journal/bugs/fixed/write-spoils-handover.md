# write-spoils-handover: one write during a handover leaves a group whose new devices never answer

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. The fix of [handed-prefix-completes-part](handed-prefix-completes-part.md) caused it.

**How it showed.** The founder had left the north, and was its only holder. A member of the south was given the north, and wrote one row there while the handover was stalled. It then fetched the rest. A new device that was linked to both still refused to answer after 25 s, and nothing was left to come. Without the write, or before the fix, it answers within a second.

**Cause.** `reviewMatched` in internal/sync/engine/handover.go wanted each of the reader's heads to be a leaver's. The reader's own write is a head that no leaver fetches, so its download stays begun for good. It then begins the download of each new device, and completes none.

**Fix.** The reader leaves its own writes out of the comparison. Each operation that would be a head without them must have been handed over. It does so only if no follower has finally begun the download, since that may have brought writes of the reader's own.

**Test.** `TestAWriteDuringAHandoverDoesNotKeepItFromCompletingTheDownload` in filling_by_file_test.go fails without the fix with "it does not answer". `TestAWriteDoesNotHideThatAHandoverLacksWhatHadCome` holds that an early leaver still completes nothing.

**Cost.** Up to 4,096 records are read for a group when a leaver's standing changes. A reader that needs more, or that has writes of a third device which no leaver has, still waits for a follower of the group.

**Attempts to break it.** An independent check ran 24 random rounds in which three devices filled one group from a hub or a leaver over links that were cut, and from each other, with writes and kills. All answered in full once the source was back.
