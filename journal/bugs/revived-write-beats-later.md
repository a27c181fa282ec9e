# revived-write-beats-later: a revived write from a fast clock beats one that was made while it was cancelled

**Status:** open.

**How it showed.** A phone whose clock is an hour fast adds 5 to a count. The founder sees that, revokes the phone by mistake, recounts to 40, and withdraws the revocation. The count is 45, though an honest write is promised to beat all that its author had seen.
At b834b71 it was 40.

**Cause.** The fix of [cancelled-clock-lasts](cancelled-clock-lasts.md): a writer no longer lifts its change to the time of a cancelled write.

**What was tried.** It was only reasoned about. Let X be the cancelled write, W the founder's, and V a write from an offline phone, whose clock lies between theirs. W must follow X, in case X is revived. V must follow W, or the cancelled clock has ordered them.
X follows V by the clock. No order that is fixed when writes are signed has all three, so the cure is the one that [lifted-clock-lasts](lifted-clock-lasts.md) needs: a lift that depends on verdicts.
Lifting to cancelled writes that are only a little ahead would cure neither bug, since a thief can leave one write for every hour to come.

**Why the fix stays.** The old bug was worse. Any volunteer could spoil the order of every row that it may write, for good, so that honest additions were lost long after its revocation. This one needs a fast clock and a revival, and writing the value again mends it.

**Test.** `TestBugARevivedWriteBeatsOneWhoseAuthorHadSeenIt` in bug_revived_write_beats_later_test.go, which is expected to fail. `own-writes` in check/judge excuses the case.
