# opened-group-lacks-proof: a proof that had been stray was never fetched once a grant had opened its group

**Status:** fixed.

**How it showed.** A hub passed over a peer's proof in a group that did not exist. Then the founder appointed a coordinator for that group. The two hubs had different heads after 30 s, and nothing would have changed that
until one held work in a new group, or they linked again.

**Cause.** The fix of [stray-proofs-fetched-again](stray-proofs-fetched-again.md) left only the count of partitions to find a proof that has come to be needed. A grant that opens a group is in the root, and so begins no partition.

**Fix.** The reader adds the stray proofs to its sum only if no grant or verdict has changed since the list started. If the list had any, it compares the sums only once all that it holds is saved.

**Test.** `TestAProofThatWasStrayIsTakenOnceItsGroupIsOpened` in internal/testing/sim/proofs_test.go. It fails without the fix with "the reader lacks the proof".

**Cost.** A link's stray proofs are fetched again at the first lull after a change of grants or verdicts. Row changes still do not cause that.

**Attempts to break it.** An independent check gave a hub a forged proof in a group that did not exist. Its peer passed over it, and had it 3 s after a grant had opened the group.
