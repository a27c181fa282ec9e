# membership-leaks: every device learns each member's key, role and group

**Status:** open.

**Found by.** A comparison of the promises with their earlier wording.

**How it showed.** A volunteer of the north holds the grants of the south's volunteers, though not their names (P128). A device also shows its own grants to a revoked key (P130), and a stolen coordinator can add twice its allowance to its group (P117).

**Cause.** [Membership was moved to the root](../membership-in-the-root.md), so that every device can refuse a revoked key. That mended a worse leak, and the three promises were narrowed to fit.

**Fix.** None has been built. Left to try: put only a commitment to each grant in the root, which its holder opens to a peer. That needs a new rules number. To show nothing to a revoked key would bring back all of [both-seem-revoked](both-seem-revoked.md).

**Test.** `TestBugADeviceLearnsTheVolunteersOfAnotherGroup` in internal/testing/acceptance/groups/bug_root_test.go is expected to fail. It shows the first of the three.
