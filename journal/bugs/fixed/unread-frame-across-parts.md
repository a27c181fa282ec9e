# unread-frame-across-parts: a write that lay across two files of the log was lost to a passing fault of one sector

**Status:** fixed.

**How it showed.** With a log in several files, each sector was made unreadable for one run. Some of the device's own operations never came back, though every byte was sound. Two lesser faults were found beside it, by reading.

**Cause.** Only the file with the bad sector was set aside, and its neighbours were cut. A frame that reached into one of those could not be read again. Also, a file that was set aside with an unreadable header was later removed even if it was another version's. And a failed read of the salvage's scratch file counted as a lost id, so that others' operations were left out.

**Fix.** As much of each neighbour as a frame can reach is copied beside the file, and read with it. The header is checked once it can be read. A failed read of the scratch file fails the salvage.

**Test.** `TestAnUnreadableSectorOfALogInPartsLosesNoOwnOperation` and `TestAnUnreadLogOfAnotherVersionIsKept` in internal/store/oplog/unread_test.go, and `TestAFailedReadOfTheScratchFileLeavesNothingOutOfTheSalvage` in damage_test.go there. Each fails without its part of the fix, the first with "operation 12 is lost".

**Cost.** Up to 35 MB more is set aside, in a log of over 1 GiB. Others' operations in later files, which descend from the unreadable ones and which the index does not name yet, must still come from a peer.

**Attempts to break it.** An independent check read the arithmetic of the margins, and found nothing. With no margins kept, the first test fails. No new faults were injected.
