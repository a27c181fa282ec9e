# stray-proofs-unbounded: two stolen keys for every group could store proofs outside their allowances

**Status:** fixed.

**How it showed.** One key with the scope `*` listed 1,000 proofs against another, in invented groups, and all were stored. A key and its own puppet could do the same, at one proof in 10 s.

**Cause.** A proof was hashed whether or not its group existed. An honest hub may hold any number from groups whose opening grants were cancelled later, so every hub had to take
them on some member's word. Nothing in a proof tells those from invented ones.

**Fix.** A replica that has nothing of a group has nothing that such a proof could cancel, and needed it only for the hash. So a proof in a group against a grant for `*` is now in no hash,
and a *stray* one, in a group that does not exist and of which nothing is held, is taken on nobody's word. Its entry counts as settled, so the list is level and is acknowledged.
A list that had one is opened again when the replica first holds something of another group. A stray proof that comes as an ancestor is a loan, and all such share one quota.
The vouchers of [self-vouched-proofs](self-vouched-proofs.md) are gone.

Making the opening grant a parent was rejected. A proof would then have an id for each such grant, and would carry a cancelled one in for nothing.

**Test.** `TestProofsInInventedGroupsAreNotStored` in internal/testing/sim/proofs_test.go has the reproduction's two keys, on a link. It fails without the fix with "1000 proofs are stored".
`TestAProofThatWasStrayIsTakenOnceItsGroupHasWork` and `TestProofsInInventedGroupsAreCarriedInOnlyToAQuota` are beside it.

**Cost.** The authority sum leaves those proofs out, though not what they cancel. Two hubs may differ in a row of `tidewatch_forks` for a group in which neither has live work,
and they then open their lists once more whenever they fall quiet. A proof's note in the log has one more byte.

**Attempts to break it.** An independent check read the hash for two tables under one sum, and found only the row of `tidewatch_forks` above. The independent check ran a reader with over 1,024 chains, whose list
starts by a guess 6,000 operations after the proof (`TestAProofThatWasStrayIsFoundAgainByAGuess`), and the proof came once its group had work. Writes beside 300 stray proofs
showed [stray-proofs-fetched-again](stray-proofs-fetched-again.md). That a drop waits for a peer to confirm each head, and not for an acknowledgement, was only read.
