# revived-write-beats-later: a revived write from a fast clock beat one that was made while it was cancelled

**Status:** fixed.

**How it showed.** A phone whose clock was an hour fast added 5 to a count. The founder saw that, revoked the phone by mistake, recounted to 40, and withdrew the revocation. The count was 45, though an honest write is promised to beat all that its author had seen.

**Cause.** The fix of [cancelled-clock-lasts](cancelled-clock-lasts.md): a writer no longer lifted its change to the time of a cancelled write.

**Fix.** It anchors its change on that write, and so has its time once it is revived, and not before: see [lifted-clock-lasts](lifted-clock-lasts.md). That holds for a leftover too.
A change has 16 such anchors at most, and [many-keys-clock-lasts](many-keys-clock-lasts.md) says what that leaves.

**Test.** `TestAWriteBeatsARevivedOneThatItsAuthorHadSeen` in clocks_test.go, which has the first reproduction's case with 40 writes. Without the fix it fails with `got [[240]], want [[40]]`. `own-writes` in check/judge no longer passes over a cancelled ancestor.

**Cost.** See [lifted-clock-lasts](lifted-clock-lasts.md).

**Attempts to break it.** An independent check ran the search under [live-thief-parts-retypers](live-thief-parts-retypers.md), which revives the writes that anchors name, and found no split. The writer's side was only read.
