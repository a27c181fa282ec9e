# cancelled-clock-lasts: a cancelled write at the greatest time made later offline additions lose

**Status:** fixed.

**How it showed.** Long after a thief's revocation, a recount to 40 erased a later addition of 60 from a phone that was offline.

**Cause.** A writer lifted its change to the greatest time of any write to the row, cancelled ones included. Concurrent writes were then ordered by depth.

**Fix.** A row keeps the greatest time of its live writes, and works it out again when that write is cancelled. That did not cure a row that an honest device wrote while the thief's write was live, and anchors have since replaced it: see [lifted-clock-lasts](lifted-clock-lasts.md).

**Test.** `TestARevokedThiefsClockOrdersNoLaterWrites` in theft_test.go. It fails without the fix with `got [[40 "Plenty of room"]], want [[100 "Full"]]`. The first reproduction now passes.

**Cost.** Until there were anchors, a write that was revived beat those that were made while it was cancelled, if its time was later.

**Attempts to break it.** An independent check undid it, and saw its test fail. Withdrawing the revocation after an honest write breaks another promise: [revived-write-beats-later](revived-write-beats-later.md).
