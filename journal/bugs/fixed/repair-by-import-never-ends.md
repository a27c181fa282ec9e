# repair-by-import-never-ends: an import in a later run restored everything, and verify failed for ever

**Status:** fixed.

**How it showed.** With no peer, one command found the damage and the next imported a whole backup. The status went on saying that something was lost.

**Cause.** The length that the log had had was kept only in memory.

**Fix.** The cut records its loss in `salvage.json`: the old length, and the ids that the old index gives for what could not be salvaged. The repair ends once those are back, in whatever run.

**Test.** `TestAnImportInALaterRunEndsARepair` in repair_test.go. It fails without the fix because `verify` does. The first reproduction now passes.

**Cost.** One more file during a repair.

**Attempts to break it.** An independent check flipped a bit at each of 49 places in a small log, the genesis included, and imported half of a backup and then all of it, each in a run of its own. That was done twice over. Each time `verify` passed with the old state hash, and a backup could be made.
