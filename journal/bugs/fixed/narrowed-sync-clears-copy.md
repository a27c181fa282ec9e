# narrowed-sync-clears-copy: `sync --follow north` ended a restored folder's wait for its other groups too

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A hub's folder was restored from a copy, and synced with `--follow north`. Later it followed every group, and reached no peer. It answered without its own later write in south, and took one that forked its key there.

**Cause.** A folder stopped counting as a copy once any run had caught up, whatever that run had left out.

**Fix.** A narrowed run of a copy notes in `peers.json`, before it starts, that the folder is old, and afterwards in which groups it has caught up. A later run waits as a copy unless it follows only those.
That ends when they are all the groups of its grants, when it catches up without `--follow`, or with `--accept-old-disk`. Until then a command that writes with no `serve` warns.

**Test.** `TestACopyThatHasCaughtUpInOneGroupStillWaitsForTheOthers` in catchup_test.go fails without the fix with "the copy takes writes without its own acknowledged one".

**Cost.** A field in `peers.json`, and the method `DB.IsPartlyRestored`.

**Attempts to break it.** An independent check had a copy catch up one group at a time, with kills between, and it waited for just the groups that were left. But a narrowed run still ends the wait of a cut log or an empty disk for its other groups (narrowed-run-ends-other-waits).
