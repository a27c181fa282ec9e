# write-spoils-handover: one write during a handover leaves a group whose new devices never answer

**Status:** open.

**Found by.** A tester who attacked the fixes to catching up, on real processes. The fix of [handed-prefix-completes-part](handed-prefix-completes-part.md) caused it.

**How it showed.** The founder had left the north, and was its only holder. A member of the south was given the north, and wrote one row there while the handover was stalled. It then fetched the rest. A new device that was linked to both still refused to answer after 25 s, and nothing was left to come. Without the write, or before the fix, it answers within a second.

**Cause.** `reviewMatched` in internal/sync/engine/handover.go wants each of the reader's heads to be a leaver's. The reader's own write is a head that no leaver fetches, so its download stays begun for good. It then begins the download of each new device, and completes none.

**What was tried.** Nothing has been built. The reader's own writes could be left out of the comparison, so that it goes by the heads of what it has fetched.

**Test.** `TestBugAWriteDuringAHandoverLeavesTheGroupWithNoSource` in bug_write_spoils_handover_test.go is expected to fail, with "it does not answer".
