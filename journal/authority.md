# Where the rules of authority needed more than their first draft said

Each of these came from reading that draft as a thief would, and not from a failing run. The rules are in docs/protocol.md.

## Holes that were closed

**A schema change could have been cancelled.** "A schema change is a founders' operation" allows one that also uses
some other grant of its author's. Revoking that grant would cancel a schema under which later operations were valid. So a
schema change uses the founders' grant and no other.

**Co-signatures decide validity and are outside the id.** "Invalid, and so are its descendants" then fails: a relay strips
a co-signature, every remaining signature is good, and the honest id is condemned. Adding one to any operation does the same. Putting the
co-signers' keys in the signed bytes would fix who signs before anyone has. Instead these refusals count as bad signatures, which are never held against an id.

**One revocation cannot always end a key.** A stolen coordinator may grant itself `volunteer` thousands of times, and
the default cut keeps those grants, while an operation has 1,024 parents. And a revoker whose grants differ in rank from scope to scope may have no one set that
is above all the targets. Refusing would let the thief make itself unrevokable, so the plan is a list of revocations. It includes grants
that are dead already, as what killed them may be undone. That still left a way out: a proposal is one operation, and refused such a list,
so founders who act by several keys could not revoke a steward that had made itself 4,096 grants. A proposal now takes the list's first, which has the live grants first.

**Fewest grants, or earliest?** A writer might need two old grants where one broad new one would do, and a thief can plant the broad one.
So age comes first.

## Limits that remain

**A thief could take honest work down, by swapping a grant,** until devices came to use only [accepted grants](accepted-grants.md). Citing the earliest grant defeats a planted duplicate only while the
original is live. A stolen coordinator revokes a volunteer's grant, keeping all its work, and grants the role again. The volunteer's device
moves to the new grant and notices nothing. When the thief is revoked the original comes back, and what the volunteer wrote in between is cancelled
with the planted grant (`TestThiefSwapsAGrant`). The dry run lists those operations, and they stay in the history. Two cures were considered, and
neither built. A device could refuse a replacement until someone confirms it, which breaks every honest re-grant. Or an operation could be live under *any* grant of its
author's that would allow it, which makes a verdict depend on grants outside its past and on evaluating policies again at each flip.

**A cut holds at most 894 branches.** Cuts intersect, so they cannot be split over several revocations. At first a key that had
forked more than that could not be revoked with "keep what is here", so a thief could make the plainest command fail. Now the branches that began to arrive first
are kept, each to its end, with a warning. Keeping the longest was not built: a thief chooses its branches' lengths, but cannot arrive before the theft.

**A copied key mixes its chain with the owner's.** A device carries on from its key's longest branch, which after a restore from backup is its own
lost work, and after a theft may be the thief's. Keeping the owner's later operation then keeps the thief's too. Always carrying on from the last operation written *here* would keep them
apart, but would fork at every restore, and reuse (author, seq) names that links rely on. A device cannot tell the two cases apart, so `--since` is the tool for a copied key.
(Since 0ba79bc it does keep to the last operation written here, while nothing else continues that: see [floods-and-forks.md](floods-and-forks.md#a-device-restored-many-times).)

**`--since` trusts the revoker's clock and log.** If that clock was set back, or the log was fetched again, the times of
receipt are not the true ones. The dry run shows what would go.

**A signed proposal never expires,** since no clock may decide validity. A policy change that is submitted a week after it was proposed
is concurrent with that week's writes, and cancels those that it would not allow.

**Grants and revocations stay in memory,** cancelled ones too: 33 MB for 40,000 grants in an operation each and 10,000 revocations. A stolen coordinator can add to that as fast as
admission quotas let it.
