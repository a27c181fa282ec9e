# stale-list-answers-inquiry: a revoked device never heard that it had lost a group, if its list was opened again at the wrong moment

**Status:** fixed.

**How it showed.** Once in 650 runs of `TestEveryClaimHoldsInRandomRunsWithGroups`, with seed 200261. A foreman of the north was away while it was made a lead of the south, and was then revoked. That takes one revocation in the north and one in the root.
On its return it heard of the second, and went on following the north, and taking writes there, for as long as its links lasted.

**Cause.** To hear of a revocation in a group, a device asks once for that group alone, and takes the next list that starts for the answer. But the news of its grant in the south had just made it ask for its list again. The peer answered that request by the old scope, and the group counted as asked for.
It also counted so if the device was already asking for it alone, having declined another group, and a change of its grants then took that request back.

**Fix.** A device does not ask for a group alone, or for the root alone, while a request for a list is under way. A group counts as asked for only if it really was, and no longer does once the device has changed what it follows.

**Test.** `TestAFormerMemberAsksForItsLostGroupThoughItsListIsOpenedAgain` in internal/sync/engine/access_test.go brings the news of the grant at each of 100 moments. Without the fix, ten of them fail in each of its two cases, with "the phone never hears that it has lost the north".
The failed run left no trace of its messages. This race fits what it did leave: its operations, the peers' notices, and two links that were level and idle. With real replicas on loopback, 300 tries of a like story did not show it without the fix.

**Cost.** The question may come one round trip later.

**Attempts to break it.** An independent check added a second change at each of 200 pairs of moments, in both cases of the test: the grant in the south is lost again, a third group is granted, the device narrows what it follows, or the peer learns of a new grant.
In all 1,600 runs the phone read the north up to its revocation.
