# replay-misses-cancellation: a resumed change stream never told of a suspension or a late mark

**Status:** fixed.

**How it showed.** A fifth branch suspended a key, or the marks of a stricter policy arrived, while an app's stream was closed. The replay did not say
that the app's write had been cancelled.

**Cause.** A replay compared the present verdicts with those before each revocation, withdrawal and schema change, and judged each of those by all
that is held now. Proofs and marked operations change verdicts too.

**Fix.** The ledger lists every operation at which verdicts can change (`TurningPoints`), and judges the log as it was at a given length
(`PrefixView`). The stream puts its lines after the first of those operations, in an open stream too, so that a reader who resumes gets them again.

**Test.** `TestAReplayTellsOfWritesThatASuspensionCancelled` and `TestAReplayTellsOfWritesThatALateMarkCancelled` in replay_test.go. Without the fix
they fail with "a replay from there says \"\"". The first reproductions now pass.

**Cost.** A replay works out one more past view for each proof and each late mark.

**Attempts to break it.** An independent check ran a write that a revocation's late mark cancels and its withdrawal revives, all while
the stream is closed. The replay tells of it (`TestAReplayTellsOfWritesThatALateMarkCancelledForATime`), since the state before each barrier is
judged. By reading, a replay can miss only a status that one late mark changes and a second changes back, with no barrier between them, where both
revocations have since ceased to stand. That was not built. The status that such a reader was told before it resumed is judged in any case.
