# handed-prefix-completes-part: a device that had left a group early completed a download of much more

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. The fix of [handed-group-never-fills](handed-group-never-fills.md) caused it.

**How it showed.** A new device had 242 of 600 rows when its hub went away. The founder, who had left the group after its first row, handed that over. The device answered with 242, and a second one that fetched from it called that synced.

**Cause.** A handover showed that the reader had all that the leaver had, and was taken to show that the leaver had been its source.

**Fix.** A handover completes a download only if each of the reader's heads in the group is one that a leaver has offered and handed over. The reader then holds just what the leavers hold. So that it begins nothing that it may not complete, a leaver begins a download only provisionally, as in [sourceless-group-hears-its-echo](sourceless-group-hears-its-echo.md).

**Test.** `TestAHandoverCompletesADownloadOnlyIfItHasAllThatHadCome` in filling_by_file_test.go fails without the fix with "it answers with". Its second half holds that a leaver who has everything still completes the download.

**Cost.** Availability: a new device that has something beyond what the leavers hold, or more than 4,096 heads from one of them, waits for a follower of the group.

**Attempts to break it.** An independent check tried an early and a late leaver in turn, and new devices that came one at a time and wrote. Those held. A write before the handover has ended does not: [write-spoils-handover](write-spoils-handover.md).
