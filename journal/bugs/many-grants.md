# many-grants: with 1.8 million grants a write waits 7 s, and a start takes 6

**Status:** open.

**How it showed.** `go test ./internal/testing/hostile -run none -bench 'Attacks/^grants_to_itself$' -benchtime 1x` gave 7.0 s for a write during the revocation, and 6.3 s for a start. Only a key with no allowance can make so many.

**Cause.** The ledger unmakes each cancelled grant under the step's lock, and a start reads every live one.

**Fix.** None yet, and none was built. The work would have to move to a copy of the authority's state, which then takes the place of the original, or grants would have to be kept by the operation and not one by one. The index that [planted-grants](planted-grants.md) added makes each grant somewhat dearer.

**Test.** `TestBugAStartReadsNoMoreForMoreGrants` and `TestBugSavingARevocationTakesNoMoreForMoreGrants` in internal/core/ledger/bug_many_grants_test.go, which are expected to fail. They count the bytes that are read and allocated, and both grow about tenfold or more with ten times the grants.

**Cost.** None known.

**Attempts to break it.** None yet.
