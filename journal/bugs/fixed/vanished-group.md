# vanished-group: once a group's opening grant was cancelled, its live writes stopped spreading

**Status:** fixed.

**How it showed.** A steward wrote in a group while the key that had opened it was revoked. Two linked hubs then showed different rows for good, both said `synced`, and
none of the steward's later writes was acknowledged.

**Cause.** `Ledger.Wanted` also demanded that the group exist now. That test kept a `*` grant from spending its allowance in invented groups, but it depends on later
revocations, and liveness does not ask it.

**Fix.** `Wanted` follows from liveness alone. The bound has become a rule of validity, which depends only on the operation's past: under a `*` grant with an allowance,
one parent must open the group or be work in it. A proof uses no grant, so that rule cannot cover it. A proof in a group of which nothing is known is not taken:
see [stray-proofs-unbounded](stray-proofs-unbounded.md). A device may also write in any group that has a history.

**Test.** `TestALiveWriteSpreadsThoughTheGrantThatOpenedItsGroupIsCancelled` and `TestAThiefCannotSplitHubsByCancellingTheGrantThatOpenedAGroup` in groups_agree_test.go.
They fail without the fix with "it did not come about within 30s that two linked hubs show the same tasks". The bounds are held by
`TestAnAllowanceCannotBeSpentInAGroupThatNobodyHasOpened` in internal/core/ledger/groups_test.go and `TestProofsInInventedGroupsAreNotStored` in
internal/testing/sim/proofs_test.go. Both first reproductions now pass.

**Cost.** A new rule of validity. It let a live key with a `*` grant store proofs in invented groups, which is [self-vouched-proofs](self-vouched-proofs.md).

**Attempts to break it.** An independent check had a live key list proofs against itself in invented groups, which worked: see [self-vouched-proofs](self-vouched-proofs.md) and
[stray-proofs-unbounded](stray-proofs-unbounded.md). The new rule was run in the ledger and in the slow model with seven kinds of parent, among them a cancelled opening, a mere
descendant of one and a grant for `*`. The two agree, and read as docs/protocol.md does; the outside model takes every operation to be valid, and needs no change. With the fix undone
its test fails. Only read: a cancelled opening counts, so a live key with an allowance and a revoked key with none can together still open groups without end, until the first is revoked.
