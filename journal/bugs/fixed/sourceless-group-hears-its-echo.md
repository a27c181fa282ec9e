# sourceless-group-hears-its-echo: a half-filled disk was completed by its own half, in a group that the founder's folder never had

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. It is a gap in the fix of [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md).

**How it showed.** A device had 241 of 600 rows when its source went away. A new device fetched those, and the first then answered with them and `"synced": true`. The source was a founder that had been restored from its key, or a member that had never met the founder in that group.

**Cause.** Only a source that went back to the founder's folder could begin a download. Anybody could complete one that no such source had begun.

**Fix.** The rule in internal/node/fill.go is now that a download is completed only by a source as good as the one that began it. There are two grades, with the same logic for each. A *final* source goes back to the founder's folder. A *provisional* one has written in a group that was not begun, or has had all that such a source had.
One grade would not do, since a device that had given up on a group and written one row there would then complete a download from the hub.

**Test.** `TestAHalfOfAGroupThatTheFounderNeverHadIsNotFilledByItself` in filling_test.go fails without the fix. `TestRandomStarts` now also draws imports, early leavers, a restored founder and a passing one.

**Cost.** Protocol: two more scopes in `Standing`. Availability: such a device waits for a member who has the whole group, or for `--accept-old-disk`. A source of the right grade may still be stale: see [stale-source-completes-part](stale-source-completes-part.md).

**Attempts to break it.** An independent check replaced a hub by a link and by a file, and restored the founder from its key and from an export. New devices then came to old, empty and new groups, and none was left waiting. The echo itself was tried only with a final source, and held.
