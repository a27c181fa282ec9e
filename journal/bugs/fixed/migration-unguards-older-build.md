# migration-unguards-older-build: a migration took the guard off devices that still ran b0b9117f

**Status:** fixed.

**Found by** an independent check of the fixes to procedures.

**How it showed.** A lead on that build could then delete decided rows by SQL, which halted the group.

**Cause.** The gate had replaced the triggers, so any migration to the founder's own file dropped those. The two builds sync.

**Fix.** The expansion spells the triggers again, beside the gate. They now allow for two rows with the last turn.

**Test.** `TestAFolderWithProceduresOpensWholeAndSaysWhatToMend`.

**Cost.** The first migration rewrites the triggers. In a mixed group, b0b9117f's replay still objects to a call that is decided again after its undoing.
