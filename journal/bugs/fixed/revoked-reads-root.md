# revoked-reads-root: a revoked volunteer read new rows of the root through any device of another group

**Status:** fixed.

**How it showed.** A volunteer of the south was revoked. Its phone dialled a device of the north, showed its credentials, and was sent every later row of the root.

**Cause.** The grant and its revocation are both in the south. A device of the north held neither, so it could not tell this key from an honest member of the south.

**Fix.** Every replica keeps a revocation list, passes it on, and heeds it when it judges credentials: see [Notices](../../membership-in-the-root.md#what-it-replaced). An entry is a statement that a follower of the group signs,
which has only hashes of the revocation and the grants. It counts only against a grant that its issuer may revoke, so a liar locks out nobody whom it could not revoke, and only until it is revoked itself. A reinstated device shows its withdrawal, as before.
The list also covers a group whose log is held and no longer followed. It is bounded for each issuer and in all, and the room is shared down the tree of grants.

Two other designs were set aside. Refusing every grant from a group that is not followed was built, and left a group with no hub in reach without the root. A new kind of operation in the root would need a second
signature from the founders for each revocation, and an allowance there for every revoker.

**Test.** `TestARevokedMemberReadsNoMoreOfTheRootInAnotherGroup` in notices_test.go is the first reproduction. Without the fix it fails with "the revoked key has read a row that was written after its revocation".
`TestWordOfARevocationIsRelayedAndKeptUntilItIsWithdrawn` is beside it, and internal/core/ledger/notice_test.go has the liars and the bounds. `TestANoticeThatAThiefForgedFallsWithIt` in internal/testing/sim has a forgery on simulated links. The outside check's story "a revoked member reads no more of the root" now passes.

**Cost.** Two messages and the file `notices`.

- Every member learns that a group has revoked something, and which key says so.
- Each link opens with 16 bytes for each issuer in each group. A new device is sent the whole list by each of its first peers, and so is any chain that differs.
- Outsiders cannot see a cut. So someone who was enrolled under a grant that was then revoked in the group gets the root only from that group and from hubs. That was already so if the grant was revoked in the root.
- The file is written up to a second after the news, and a new device asks for the list once it has the genesis. Until then it is a replica that has not heard.
- What one issuer says of one group beyond 1 MiB, or some 2,000 revocations, is not passed on. See also the costs of [notices-cross-groups](notices-cross-groups.md).

**Attempts to break it.** An independent check confirmed that it broke another promise, and rebuilt the entries: see [notices-cross-groups](notices-cross-groups.md). By reading, the first form had one more fault, which went with it:
a withdrawn revocation stayed on every outsider's list for good. The liars that were run against the present form were written by its author, and are listed in that entry.
