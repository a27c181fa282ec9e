# revoked-reads-root: a revoked volunteer read new rows of the root through any device of another group

**Status:** fixed.

**How it showed.** A volunteer of the south was revoked. Its phone dialled a device of the north, showed its credentials, and was sent every later row of the root.

**Cause.** The grant and its revocation are both in the south. A device of the north held neither, so it could not tell this key from an honest member of the south.

**Fix.** Every replica keeps a revocation list, passes it on, and heeds it when it judges credentials: see [Notices](../../docs/protocol.md#notices). An entry is the revocation itself, with the operations that
made its author's grant. It counts only against a grant that its author may revoke, so a liar locks out nobody whom it could not revoke, and only until it is revoked itself. A reinstated device shows its withdrawal, as before.
The list also covers a group whose log is held and no longer followed. It is bounded for each author and in all, and the room is shared down the tree of grants.

Two other designs were set aside. Refusing every grant from a group that is not followed was built, and left a group with no hub in reach without the root. A new kind of operation in the root would need a second
signature from the founders for each revocation, and an allowance there for every revoker.

**Test.** `TestARevokedMemberReadsNoMoreOfTheRootInAnotherGroup` in notices_test.go is the first reproduction. Without the fix it fails with "the revoked key has read a row that was written after its revocation".
`TestWordOfARevocationIsRelayedAndKeptUntilItIsWithdrawn` is beside it, and internal/core/ledger/notice_test.go has the liars and the bounds. `TestAHubVoidsANoticeThatARevokedThiefForged` in internal/testing/sim has a forgery on simulated links. The outside check's story "a revoked member reads no more of the root" now passes.

**Cost.** Three messages and the file `notices`.

- A group's revocations reach every member. They name grants and operations by id, and hold no rows.
- Each link opens with 16 bytes for each author who has revoked in a group. A new device is sent the whole list by each of its first peers, and so is any chain that differs, as one with a withdrawn revocation does for good.
- Outsiders cannot see a cut. So someone who was enrolled under a grant that was then revoked in the group gets the root only from that group and from hubs. That was already so if the grant was revoked in the root.
- The file is written up to a second after the news, and a new device asks for the list once it has the genesis. Until then it is a replica that has not heard.
- What one author revokes in one group beyond 1 MiB, or some 2,000 revocations, is not passed on.

**Attempts to break it.** None yet.
