# membership-leaks: every device learns each member's key, role and group

**Status:** open. Most of the second of its three faults is fixed.

**Found by.** A comparison of the promises with their earlier wording.

**How it showed.** A volunteer of the north holds the grants of the south's volunteers, though not their names (P128). A device also shows its own grants to a revoked key (P130), and a stolen coordinator can add twice its allowance to its group (P117).

**Cause.** [Membership was moved to the root](../membership-in-the-root.md), so that every device can refuse a revoked key. That mended a worse leak, and the three promises were narrowed to fit.

**What a revoked key is shown.** Any key that had read the genesis could call any device, refuse to serve it, and be shown its latest grants. Now a device shows them to a key that it does not know as a member in three cases only:

- The key has shown an act that is new here, and that a member or a founder has signed. So a member that cannot be judged yet still gets an answer.
- The device has dialled the key, and does not know it as revoked.
- The device, or a granter above it, was once revoked. Its peer may be holding back for that reason.

So a thief must get itself dialled under a fresh key, as on a local network or at a stolen hub's address, or meet a reinstated device, or hold a member's act that its victim lacks.

That much cannot be fixed. Two honest devices that do not know each other as members must converge, so one shows first, before the other has shown anything. A thief that says what the other would say gets the same.
To wait would not be a mere delay: with no third device in reach, the two would never sync. [both-seem-revoked](both-seem-revoked.md) has the designs in which neither shows first.

**Twice the allowance.** A coordinator is promised its allowance for its group's rows, and for enrolling. Those are two chains, and one in the root cannot depend on a group. Each chain alone is an honest coordinator's, and so is valid, and a thief signs both.
No replica can refuse the second to arrive, since others got that one first. Halving each would refuse honest work at half the promised allowance. Twice is within the four allowances that forks give any thief.

**Every member's key, role and group.** Nothing has been built, and nothing shows a fix to be impossible. Left to try: put only a commitment to each grant in the root, which its holder opens to a peer.
Every replica validates a grant's role, scope and price, and the rank of its revoker, so a closed grant needs new rules of validity and a new format. The grants of existing databases would stay open.

**Test.** `TestAThiefIsNotShownAGrantFromAfterItsRevocation` and `TestACallerWhomAMemberVouchesForIsShownAGrant`, in internal/testing/sim.
`TestBugADeviceLearnsTheVolunteersOfAnotherGroup` in internal/testing/acceptance/groups/bug_root_test.go is expected to fail.

**Cost.** Two newcomers take one more round trip. A newcomer reads nothing from a revoked device that has not heard of its grant, nor, under rules 1, from such a caller of another group.
