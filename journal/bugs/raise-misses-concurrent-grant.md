# raise-misses-concurrent-grant: a raise of an allowance misses a paid grant that its drafter did not hold

**Status:** open.

**How it showed.** The fix of [old-price](fixed/old-price.md) caused it. docs/schema.md promises that a raise holds for the grants that exist. A volunteer whom an offline coordinator had enrolled keeps 4 MB after a raise to 8 MB. So does one enrolled while a proposal collects its signatures.

**Cause.** A raise reaches a grant that was paid for at the old price only if it lists that grant's operation.

**Fix.** In part. The review and the submission of a proposed raise now say how many such operations the replica holds. `tidewatch_grants` shows each grant's allowance, and running the statement again reaches them. Nothing is lost: the volunteer gets `allowance_spent` when she would have before the raise. The old bug, by which a thief multiplied its allowance, was worse.

**Why no fix is possible.** An offline coordinator enrols 127 volunteers before the raise. Or a thief does so after it, and leaves the raise out of its past. The operations are the same bytes. This promise asks that the first 127 get the new allowance, and the promise that a grant hands on only its own allowance asks that the second do not. Charging the difference to the coordinator does not help: it may have spent all that it has, on a past without the raise, and those operations are valid for good. Raising only as many of its grants as its allowance pays for at the new price fails both promises: 64 would get 8 MB and 63 keep 4 MB, which is 764 MB out of 512.

**Tried again** under rules 2, with membership in the root, accepted grants and explicit cuts. The test fails as before: the recruit keeps 4 MB. The two histories are still the same bytes. With every grant in the root, a drafter misses only the grants that have not reached it, and never those of a group that it does not follow.

**Test.** `TestBugARaiseReachesAConcurrentGrant`, in internal/core/ledger, is expected to fail. `TestAGrantThatARaiseHasMissedShowsItsAllowanceAndTheNextReachesIt` in internal/core/ledger/stated_limits_test.go holds what is safe. `TestAProposedRaiseWarnsOfTheGrantsThatItMisses` in allowance_test.go holds the warning.

**Cost.** None known.

**Attempts to break it.** An independent check asked whether grants in the root help. The drafter now lacks only those of a coordinator that is offline, whichever groups it follows, but those are still the same bytes as a thief's. The argument stands.

**Would waiting or a refusal do?** The fault is a refusal already, and running the statement again ends it. To refuse the raise until every granter had synced would let one lost phone block it.
