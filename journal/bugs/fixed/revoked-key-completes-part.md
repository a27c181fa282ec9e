# revoked-key-completes-part: a key that was known to be revoked could complete a download

**Status:** fixed.

**Found by.** An independent check with crafted messages, on real processes. The fix of [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md) caused it.

**How it showed.** A new device had 90 of 300 rows when its hub went away. A former member of the group listed nothing, and stated it as whole. The device answered with the 90.

**Cause.** A former member may still read its group up to the revocation, and that was taken for a right to speak of it.

**Fix.** As in [outsider-begins-group](outsider-begins-group.md): only a present member of a group is believed when it states that as whole.

**Test.** `TestAPeerSpeaksOnlyOfTheDownloadsOfItsOwnGroups` in internal/sync/engine/standing_test.go fails without the fix.

**Cost.** Availability: an honest device that has been revoked no longer completes a download that a member began.

**Attempts to break it.** An independent check gave a new device only a revoked hub, or only a member who had been moved to another group. It waited in both cases, as it did before the fix. No crafted messages were tried.
