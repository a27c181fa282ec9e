# lost-time-cancels-honest-work: after a repair, revoking by a time still cancelled an honest write whose own frame had been damaged

**Status:** fixed.

**How it showed.** One bad bit hit the last write before the theft. The dry run then cancelled it, with no warning. Damage to `first-received` did the same.

**Cause.** Such a write got the time of the next sound frame, or at the log's end none. A bad record in `first-received` was passed over in silence.

**Fix.** If the first damaged frame has one bad bit, its checksum says which, and so gives its time exactly. Otherwise the time is destroyed. The cut then records the interval in which it lay, and a revocation by a time in that interval warns that earlier work may be cancelled. So does any, once `first-received` is damaged.

**Test.** `TestARevocationByTimeDoesNotGuessAtATimeThatIsLost` in repair_test.go. All five cases fail without the fix with "would cancel 2, with the warning """.

**Cost.** A second kind of record in `first-received`. The warning is given whichever key's operations lost their times.

**Attempts to break it.** An independent check read it, and ran the case of two bad bits. A warning is not the promised cut, so that is now [destroyed-time-cuts-early](destroyed-time-cuts-early.md).
