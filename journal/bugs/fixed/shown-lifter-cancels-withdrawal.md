# shown-lifter-cancels-withdrawal: a key that was still revoked was let read, by showing its revoker's revocation

**Status:** fixed.

**How it showed.** A lead revoked a volunteer. A coordinator withdrew that, and revoked the volunteer itself. The lead then revoked the coordinator, which
cancelled both, so the first revocation stood again. The volunteer showed that last operation to a peer that lacked it, and could read everything.

**Cause.** The fix of [withdrawn-meets-newcomer](withdrawn-meets-newcomer.md) looked only for revocations that a lifted revocation had cancelled. It missed
those whose withdrawal would be cancelled, at once or by something else that came back.

**Fix.** `mayBringBack` in internal/core/ledger/lifted.go follows every barrier that would come back, until no more do. The key stays out if one of them revokes
its grant, or one above it.

**Test.** The case "one that cancels a withdrawal too" of `TestOnlyWhatWouldLiftEveryRevocationLetsARevokedKeyRead`, and
`TestARevocationThatWouldComeBackAtOneRemoveKeepsAKeyOut`, in internal/core/ledger/access_test.go. Both fail without the fix with "its access is {Member:true".
In 9,604 random histories, four revoked keys were let in before, and none now.

**Cost.** A revocation is taken to come back if any one of the things that undo it would go. So more reinstated devices with tangled histories wait for a third
device: 36 of 522 in those histories, where 22 did.

**Attempts to break it.** An independent check compared access with the operation shown and with it held, in two histories, with and without a restart, and with and without 300 later withdrawals. With none, the key stayed out. With them, it was let in in one of the two: [forgotten-revocation-lets-in](forgotten-revocation-lets-in.md) is open.
