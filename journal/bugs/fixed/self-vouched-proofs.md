# self-vouched-proofs: a live key for every group could fill a hub with proofs in invented groups

**Status:** fixed.

**How it showed.** A coordinator with the scope `*` listed 50 proofs against itself, each in a group that it had invented. All were stored, at no cost to its allowance.

**Cause.** The fix of [vanished-group](vanished-group.md) takes a proof in an unknown group from any member who may follow that group, and the accused key is one.

**Fix.** The accused is no voucher. A key with the same sponsor may be its puppet, or an honest hub whose list must not stop for good, so that is believed once in 10 s.
That left [stray-proofs-unbounded](stray-proofs-unbounded.md), whose fix has replaced this one: such a proof is now taken on nobody's word.

**Test.** `TestProofsInInventedGroupsAreNotStored` in internal/testing/sim/proofs_test.go. The first test offered the proofs straight to the history, and failed without the first fix with "on the word of the accused: 50 of 50 are
taken, want 0".

**Cost.** See [stray-proofs-unbounded](stray-proofs-unbounded.md).

**Attempts to break it.** An independent check had one thief accuse a puppet whose grant it had cancelled, so that the accused had no sponsor. Offered straight to the history, 50 of 50 such proofs passed the pacing. But by reading, a proof against a cancelled grant is not wanted, so no peer gets one that far. No new hole was found.
