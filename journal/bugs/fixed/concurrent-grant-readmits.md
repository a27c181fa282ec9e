# concurrent-grant-readmits: a top-up that had not heard of a revocation kept the key a member

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open under rules 1 and 2, which are frozen, and fixed under rules 3.

**Found by.** [An independent check of membership](../../membership-checked.md).

**How it showed.** A coordinator revoked a phone while a hub topped it up. The key stayed a member. The revoker got the alert `still_member`, and had to revoke it again.

**Cause.** A revocation names grants, and cannot name one that it has not seen.

**Fix.** Under rules 3 a grant may name a *base*: a grant that a parent has made, with the same key, role, scope and partition. The base's revocations count for the grant too, but by themselves lift no suspension.
An honest granter names the key's earliest live grant of those terms. A granter who has seen the revocation finds no live grant, so a readmission has no base. The rule reads only bodies, and the two grants have one rank, so it is a function of the set of operations, and the recursion still ends.

| design | why it lost |
| --- | --- |
| The revoker's device revokes again by itself | It works only while that device is online, and signs what nobody has seen |
| Peers refuse to serve such a key | Its writes would still be live |
| A revocation ends every like grant that is concurrent with it | To tell that takes a walk of the log, which a thief could ask for with each grant. A move of a cut would also end a concurrent readmission |
| The base is whichever like grant a parent makes, with no new field | One small operation would have every replica read a thousand parents' grants |
| The base's revocations count only while none names the top-up | It was built first, to spare a plan that names the two with different cuts. [A second revocation then revived work](second-revocation-revives-top-up.md) |

The first version forgot the top-ups when a revocation's mark came. One of 200 random histories showed it.

A concurrent grant of *another* role or scope is a decision of its own, perhaps above the revoker's rank. It stays, and raises `still_member`. So does the renewal in the root of a grant that rules 1 made in a group, since nothing in the root may depend on a group: see [rules-1-revoked-key-reads](../rules-1-revoked-key-reads.md).

**Why rules 1 and 2 have no fix.** Their verdicts are frozen, and by those the top-up is live. Nor can a writer prevent it by waiting or refusing. The granter holds the same operations whether or not a revoker is out of its reach, so it would have to wait for every superior, and a revoker for every granter.
A thief could then put off its revocation for ever. The founders can raise the rules, after which each new top-up has a base.

**Test.** internal/core/ledger/topups_test.go has `TestATopUpThatHadNotHeardOfARevocationLetsNobodyBackIn`, rules 2, and random histories against the slow model. `TestARevocationEndsATopUpThatWasMadeMeanwhile`, in internal/testing/acceptance/members, uses the public API.

**Cost.** Grants have a long form, and the tables have format 24. A top-up has one more parent and three or four more bytes. One proposal can top up the grants of about a thousand operations, and a larger one is refused.

**An independent try at breaking it.** 65 random histories of top-ups, revocations, withdrawals and kills under rules 2 and 3; grants, rows, hashes, dry runs and verify agreed.
