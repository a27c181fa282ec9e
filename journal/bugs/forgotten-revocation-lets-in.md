# forgotten-revocation-lets-in: after 256 later withdrawals, a key that is still revoked can read by showing its revoker's revocation

**Status:** open.

**How it showed.** The history is that of [shown-lifter-cancels-withdrawal](shown-lifter-cancels-withdrawal.md), followed by 256 revocations of others, each withdrawn. A replica that is shown the revoker's revocation takes the key for a member. Once it holds that operation, it does not.

**Cause.** `mayBringBack` in internal/core/ledger/lifted.go goes by `undoneBarriers`, which lists only the latest 256, as in [old-lifting-unheard](old-lifting-unheard.md). It takes a revocation that is not listed for one that cannot come back.

**Fix.** None was tried, as it was found too late. When the list is cut short, what a key shows should revive no grant that an unlisted revocation names. Refusing all such keys would be simpler, but would bring back [withdrawn-meets-newcomer](withdrawn-meets-newcomer.md) in those histories.

**Test.** `TestBugAKeyIsLetInPastARevocationThatWasWithdrawnLongAgo` in internal/core/ledger/bug_forgotten_revocation_lets_in_test.go is expected to fail, with "with the revocation shown, its access is {Member:true".

**Cost.** None known.

**Attempts to break it.** None yet.
