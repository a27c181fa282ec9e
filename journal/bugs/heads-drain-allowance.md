# heads-drain-allowance: a thief's heads spend an honest volunteer's allowance

**Status:** open.

**How it showed.** A coordinator's 1,900 puppets kept 7,600 heads in being. A volunteer's allowance was spent after a tenth of its writes, and stayed so after the revocation.

**Cause.** A writer must name every head, pays a byte for each, and pays for its merges.

**Fix.** None yet. Two were worked through on paper, and neither was built. Making parents or merges free would take away the bound on what a thief can store. Leaving heads unnamed breaks causal reads, unless the history also holds them back unseen, which needs a bound for each sponsor that cannot refuse for ever. A top-up restores the volunteer.

**Test.** `TestBugAThiefsHeadsUseUpAnHonestAllowance` in internal/core/ledger/bug_heads_drain_allowance_test.go, which is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.
