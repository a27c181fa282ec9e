# notices-cross-groups: a group's revocations, and the grants behind them, were sent whole to every other group

**Status:** fixed.

**How it showed.** The outside check's eavesdroppers failed with "the file notices of a device of south has an operation of north".

**Cause.** The fix of [revoked-reads-root](revoked-reads-root.md) made a notice of the revocation itself, with the operations that made its author's grant. A group's operations may go only to its members.

**Fix.** A [notice](../../membership-in-the-root.md#what-it-replaced) is now a separate statement, with hashes in place of ids. Any follower of the group issues one if it may revoke that grant under a grant in the root, and the list does not yet say what its log does.
It falls with its issuer's grant, and the followers then say again what still stands. If the revocation is withdrawn or cancelled they say that too, in a later round. So doubtful notices and the message `Void` are gone.

**Test.** The eavesdroppers of `TestScenarios` in check, whose judge is unchanged. `TestANoticeHasNothingOfItsGroupsOperations` is in internal/core/ledger/notice_test.go. The tests beside it have impostors,
an altered notice, a stale follower that would keep a withdrawn revocation alive, a revoker that is revoked with and without a cut, and floods by a thief and its puppets.

**Cost.** The message `Notice` has another form, and `Dropped` is tag 39.

- Word leaves a group only once the revocation has reached a device that outranks the grant by one in the root. In the flood schemas every revoker is such a device, unless several founders must sign.
- When an issuer is revoked, the notices that its revocation does not list lapse until another such device has heard of that.
- An issuer speaks for others' revocations only until it has 512 notices about that group.
- A new issuer that is sent a group's log before the list may repeat what the list says.

**Attempts to break it.** An independent check ran lies in very late rounds, which made an honest notice final: see [notice-rounds-run-out](notice-rounds-run-out.md). Two limits broke promises:
[notice-lapses-with-issuer](notice-lapses-with-issuer.md), which is fixed, and [false-notice-locks-out](false-notice-locks-out.md). By reading, a suspension needs no notice: a suspended key keeps its grant, and may read from its own group too.
The keys that it enrolled do go on reading the root from outsiders, until they or it are revoked.
