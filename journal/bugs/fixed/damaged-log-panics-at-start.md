# damaged-log-panics-at-start: `serve` panicked at its first start after damage to an old part of its log

**Status:** fixed.

**Found by.** The outside check, `run -seed 11018`.

**How it showed.** 64 KiB of a large log were scrambled, before its checkpoint. The next start panicked with "index out of range". The one after cut the log and repaired it, so nothing was lost.

**Cause.** The ledger stopped reading schema changes at the damage, and went on to restore a checkpoint that named the later ones.

**Fix.** It stops at the failure, which `Open` then reports as damage, so the log is cut in the same start.

**Test.** `TestDamageBeforeACheckpointsPolicyChangesIsCutAtTheStart`, in internal/store/replica. The check's saved folder now starts.

**Cost.** None known.

**Attempts to break it.** An independent check made 1,077 starts after scrambling, zeroing, cutting or removing files of a small folder with groups. None panicked, and each was repaired.
