# old-loss-hides-revocation: a device that had once been revoked in a group could miss its next revocation

**Status:** fixed.

**How it showed.** Random grants and revocations found it. The phone had the south again by a grant in the root, and went on following it after that was revoked.

**Cause.** It declined a former member's list of the north, and asked for the south alone. Such a list ended at the revocation that was in the south, which was the old one.

**Fix.** It ends at the later of that and the revocation in the root of a grant for that group.

**Test.** `TestADeviceThatWasRevokedBeforeHearsOfItsNextRevocation` in groups_rights_test.go. It fails without the fix with "it did not come about within 30s that the phone follows no group again".

**Cost.** None known.

**Attempts to break it.** An independent check only read it, and ran its test twice. Nothing was found.
