# backup-omits-values-in-silence: `export` left out photos that it knew it lacked, and said nothing

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** After damage to an own photo, the second try gave exit 0. So did `sync` and `export` on a device whose quota kept photos out.

**Cause.** The export went through the files that were there, and never looked at what the rows name.

**Fix.** The file lists what it lacks. A lost own value, or damage, fails the export through every interface. The command writes the rest first, and the API does so with `without_lost_values`. Values that are yet to be fetched get a warning, from `sync` too.

**Test.** `TestABackupThatLacksAnOwnValueFails`, and internal/cli/testdata/values.txtar.

**Cost.** A nightly backup fails until the value is back or its row is changed.

**What failed, and wrong guesses.** A plain refusal would have stopped all backups for one lost photo. Failing for others' values would fail every backup of a busy hub, where some are always on their way.

**An independent try at breaking it.** An export with unfetched values warned. It calls some values lost that the device never had or rightly erased (upgrade-calls-erased-values-lost).
