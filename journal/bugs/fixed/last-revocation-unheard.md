# last-revocation-unheard: a device heard only one of its two revocations

**Status:** fixed.

**How it showed.** A device with a grant in a group and another in the root went on showing the group, and taking writes there.

**Cause.** There were two. A device that is narrowed to one group always asks for that group alone, so its list ended at the revocation there. And a list with no entries
never counted as caught up, since its level was the number 0, so the reader never asked for its other group.

**Fix.** A narrowed device that has read such a list asks for the root alone. A list has a flag for `Level`.

**Test.** `TestANarrowedDeviceHearsTheLastOfItsRevocations` and `TestARevokedDeviceAsksForItsOtherGroupOnANewLink` in groups_rights_test.go, which are the first
reproductions. They fail without the fix with "it did not come about within 20s that the phone follows no group".

**Cost.** None known.

**Attempts to break it.** An independent check ran 90 random stories of grants and revocations in three groups and the root, with a phone that was narrowed or not, and linked, paused or stopped. After each step it had to follow just its groups, show no other's rows, be synced only as a member, and not be behind. Two failed: [regained-group-unheard](regained-group-unheard.md) and [old-loss-hides-revocation](old-loss-hides-revocation.md).
