# notice-lapses-with-issuer: a revoked key can read the root again for a time when the device that gave notice of it is revoked

**Status:** open.

**How it showed.** A coordinator revokes a volunteer, and a device of another group hears of that. The coordinator is then retired, with a cut that keeps the revocation. That device lets the volunteer read the root again,
until a new notice reaches it from another superior that follows the group.

**Cause.** A [notice](notices-cross-groups.md) falls with its issuer's grant, since an outsider cannot tell whether a cut keeps the revocation. The retirement is an operation of the root, and can travel ahead of the new notice.

**What was tried.** The first form of notices kept such a one in doubt until a follower denied it. That held this promise, but let a revoked thief's forgery lock out its victim meanwhile, and it needed the group's operations.
Doubt was not built again for the present form. Another cure would be for a revocation in the root to list the notices that it keeps, which changes the format of operations.

**Test.** `TestBugARevokedKeyReadsAgainWhenItsRevokerRetires` in internal/core/ledger is expected to fail, with "the revoked volunteer may read again from a replica that had heard of its revocation".
