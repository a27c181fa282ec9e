# notice-lapses-with-issuer: a revoked key can read the root again for a time when the device that gave notice of it is revoked

**Status:** open.

**How it showed.** A coordinator revokes a volunteer, and a device of another group hears of that. The coordinator is then retired, with a cut that keeps the revocation. That device lets the volunteer read the root again,
until a new notice reaches it from another superior that follows the group.

**Cause.** A [notice](notices-cross-groups.md) falls with its issuer's grant, since an outsider cannot tell whether a cut keeps the revocation. The retirement is an operation of the root, and can travel ahead of the new notice.

**What was tried.** One part is mended. A superior that follows the group issues the new notices as it saves the retirement, but on a link the retirement overtook those for which the queue had no room.
A sender now holds back its list and its records while it owes a member notices, for at most 2 seconds in any 10, so that a liar's notices cannot stall the link. That delay is the cost. No format changes, and nobody has attacked it.
`TestNewNoticesComeAheadOfTheirFirstIssuersRetirement` in internal/testing/sim has 2,400 notices and a relay. It fails without this with "the near device has no notice of a revocation".

The notice still lapses if the retirement comes in a file, or from a peer that lacks the new notices or has not been asked for them, or if those take longer than the list waits, or if no superior that follows the group has issued them.

**Why the outsider cannot mend the rest alone.** In one history a coordinator's last operation in the group is a revocation, of which it gives notice. In the other its last operation is something else, and a thief with its key
gives notice as if that were a revocation. In both it is then revoked, with a mark on that operation. The outsider holds the same in both but for hashes that it cannot open, since the group's operations must not reach it.
So whatever keeps the true notice, as the first form did until a follower denied it, also keeps the false one. That would make [false-notice-locks-out](false-notice-locks-out.md) outlast the thief, for good where no follower is in reach,
which `TestARevokedThiefsNoticesFall` forbids.

This does not rule out a cure in the retirement itself, which could list the notices that it keeps. That changes what a revocation holds, and was not built.

**Test.** `TestBugARevokedKeyReadsAgainWhenItsRevokerRetires` in internal/core/ledger is expected to fail, with "the revoked volunteer may read again from a replica that had heard of its revocation".
