# revoked-reads-root: a revoked volunteer reads new rows of the root through any device of another group

**Status:** open.

**How it showed.** A volunteer of the south is revoked. Its phone dials a device of the north, shows its credentials, and is sent every later row of the root.

**Cause.** The grant and its revocation are both in the south. A device of the north holds neither, so it cannot tell this key from an honest member of the south.

**Fix.** None. It was tried to refuse credentials whose grant is in a group that the device does not follow. That closes the hole, and breaks two promises: a group with
no hub in reach no longer gets the root, and a phone can no longer find its group from any member's address. `TestAGroupWithNoPeerIsNotPassedOffAsSynced` and
`TestVolunteersFindTheirGroupFromOneCrowdedAddress` both fail with it, so it was undone. A cure has to bring word of the revocation to every device. That means a new kind
of operation in the root, written for revokers who may not write there themselves, and cancelled when the revocation is withdrawn. It was not built.

**Test.** `TestBugARevokedVolunteerGoesOnReadingTheRoot` in bug_revoked_reads_root_test.go is expected to fail, with "the revoked key has read a row that was written
after its revocation".

**Cost.** None known.

**Attempts to break it.** A reviewer who did not write the fix ran the reproduction again, which still fails, and read how credentials are judged. No cure was found that needs no new operation or message, and none was tried.
