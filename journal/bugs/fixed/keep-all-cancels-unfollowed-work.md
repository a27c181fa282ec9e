# keep-all-cancels-unfollowed-work: the default cut cancelled all of a leaver's work in a group that the revoker had dropped, with only a warning

**Status:** fixed.

**Found by.** An independent check of the operator's tools, as the third case of [offline-command-forgets-drop](offline-command-forgets-drop.md), which that fix had only given a warning.

**How it showed.** A founder dropped south, and ran `replace sam --keep-all`. None of Sam's three rows was left on any replica.

**Cause.** A cut keeps only what it names, and the device could name nothing there.

**Fix.** The default cut is refused, and says to revoke from a device that follows the group. `keep_live`, `since` and `keep_through` go ahead with the warning, so a thief can still be revoked.

**Test.** `TestTheDefaultCutIsRefusedWhereItWouldKeepNothingOfAGroup` in groups_test.go, which fails without the fix. The independent check's third case now ends in the refusal.

**Cost.** Such a revocation needs an explicit cut.

**Attempts to break it.** An independent check tried `revoke` and `replace` after leaving a group out, a drop, a kill, and restores from a peer and an export. Each was refused, and a leaver of a followed or refetched group kept all its work. The volunteers' app misreads the refusal: [app-misreads-unfollowed-refusal](app-misreads-unfollowed-refusal.md).
