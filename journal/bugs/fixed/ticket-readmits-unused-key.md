# ticket-readmits-unused-key: another group's ticket lets a revoked key back in, from a folder that never heard of its grant

**Status:** fixed under rules 2.

**Found by.** The author of that fix, with a test.

**How it showed.** A folder made a key, which was granted a role in the south and then revoked before the device had ever synced. The device then spent a ticket of the north's coordinator. A backup from before a device's first join or sync is such a folder too.

**Cause.** The folder is byte for byte that of a new device, so it has nothing to tell the inviter.

**What was tried.** The note of that fix was built, and cannot help here. The rest is an argument. The inviter has only the public key and the notices, as every member has.
If those showed that the key was revoked, any member could test any key against any group, and [groups.md](../../../docs/groups.md) promises that only someone who is shown the grant can recognise a notice.
To refuse every key that may have been revoked would refuse every new device. What is left is a secret that the key's holder puts in each grant, which a grant by key, made without the holder, cannot have.

**Fix.** [Membership is in the root](../../membership-in-the-root.md), and notices are gone. The inviter holds the revocation. Under rules 1 an inviter of another group cannot see it, and admits a key that has not heard of it, as it would a new key with the same ticket.

**Test.** `TestATicketDoesNotReadmitARevokedKeyThatNeverHeardOfItsGrant` in internal/testing/acceptance/members/readmit_test.go.
