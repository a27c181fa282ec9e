# planted-grant-chosen: when its allowance is spent, a device can take a thief's grant for a top-up that came without a ticket

**Status:** open.

**How it showed.** In four cases. (1) A volunteer uses a planted grant before a top-up from a coordinator who did not enrol her. (2) She does so too if the thief has her enroller's key. (3) A restored steward that fetched a lower planted grant first used it.
In each, the thief's revocation cancels honest work. (4) A renewer that fetched a back-dated planted grant first took it for the enrolment, and renewed it.

**Cause.** A grant says who made it, and not whether that key was stolen. In the last two cases the device went by the order of arrival, which says nothing of concurrent grants.

**Fix.** The last two cases are fixed, and a person can now settle the first two.

- A restored device puts the grant that its key began with, in any partition, ahead of every grant that is not in the past of that first write (`ledger/home.go`). An honest write descends from all that its device held, so this recovers the order that the device first saw.
- If two concurrent grants reached a renewer within an hour of each other, and one includes the other, it renews the lesser and warns of the greater (`ledger/renew.go`).
- A grant that a device got by spending a ticket goes before any other, but for the one that it began with. So a top-up that is handed over as a ticket is used before whatever a thief has planted.
- A device that holds fresh top-ups from two keys, and a ticket for neither, says so in the alert `rival_top_ups`.

**Why no fix is possible.** This is for the first two cases, where nobody has said which grant is meant. Two keys, A and B, each give the volunteer a grant, and her first is spent. In one history A is stolen, and in the other B is.
The operations are the same bytes in both, and arrive in the same order, since a thief can run the honest code. Her next write must use B's grant in the first and A's in the second. Using both lets either revocation cancel it.
Refusing to write would let any coordinator of her group stop her, by a grant alone, until someone with a ticket is within reach.

Nor can any rule of liveness save all her work. With nobody stolen she may spend both grants, so let her write two allowances while offline, and then let either key be revoked.
One grant is left, and P89 lets it carry one allowance. So half of what she was told was saved is cancelled, whichever grants those writes name.

That does not rule out a smaller loss. While she has written less than one allowance, the other grant could take over the writes, as a [standby](promoted-writer-barred.md) does against a policy, without being named.
That was not built. Her later writes under that grant would then overspend it and be cancelled in their turn, and a peer could no longer tell from an operation's own grants whether to take it, on which P118 rests.

The same holds in the fourth case where neither grant includes the other, or the thief's came more than an hour sooner: that is what a device looks like whom the thief enrolled. The dry run of the thief's revocation lists the work that would be cancelled.

**Test.** The two tests in internal/core/ledger/bug_planted_grant_chosen_test.go are expected to fail. In planted_test.go beside it, `TestARestoredDeviceKeepsToItsOwnGrantThoughALowerOneComesFirst` and `TestARenewalLeavesOutAPlantedGrantThatComesFirst`
are the reproductions of the last two cases, and pass. `TestATicketsGrantIsUsedBeforeAPlantedOne` has the first two with a ticket, and `TestALaterGrantDoesNotLowerARenewal` the other side of the fourth. `TestADeviceAsksWhichOfTwoTopUpsIsMeant` in invite_test.go holds the alert.

**Cost.** A thief can plant a lesser, back-dated grant on a coordinator. A renewer who did not enrol her, and who fetches both grants together, then gets a warning and must grant her role by name. That history is the fourth case with the thief exchanged.

**Attempts to break it.** A reviewer who did not write the fix tested the argument for the first two cases by reasoning, and found no way round it: neither grant need be in the past of anything that the volunteer can trust. The cost above was reproduced, mended in part and filed as [planted-grant-lowers-renewal](planted-grant-lowers-renewal.md). The third case had a neighbour, [planted-grant-before-the-founders](planted-grant-before-the-founders.md), which is fixed.
