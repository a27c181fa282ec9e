# handover-beats-unsent-write: a handover can still wipe a row that the successor has written and not sent

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [handover-wipes-members-count](handover-wipes-members-count.md), on real processes.

**How it showed.** The inviter was killed during a join, after the grant. The new phone synced, counted 230 offline, and ran `join` again. Its row then had the lost phone's 4 and note, and no conflict was listed (P94, P148).
The same happens with no kill, if the joiner has written under a grant that the inviter has not heard of.

**Cause.** The handover's copy is a recount, and is made before the joiner's writes arrive. `mayHaveWritten`, in internal/enrol/successor.go, knows only the inviter's grants, and is not asked at a retry.

**Fix.** None was tried, for lack of time. Left to try: the joiner knows whether it has written, so its request could name its last operations, and the inviter hand nothing over until it has those.

**Test.** `TestBugAHandoverBeatsAWriteUnderAGrantThatTheInviterLacks`, in internal/testing/acceptance/members, is expected to fail. It shows the second case.

**Closed by** [heirs](../../heirs.md): a replacement inherits the lost key, and no row is copied. The test is `TestAJoinBeatsNoWriteUnderAGrantThatTheInviterLacks`, in internal/testing/acceptance/members.
