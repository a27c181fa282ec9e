# restore-hides-row-by-trigger: a restore took another row's UNIQUE value, if a trigger would have freed that

**Status:** fixed.

**Found by.** An independent check of settlements, on real processes.

**How it showed.** A trigger frees a bed for each new guest. Restoring a hidden guest hid the one who had the bed (P150).

**Cause.** A restore tests for a clash by a trial insert, which ran the triggers. Their work was then undone with the trial.

**Fix.** The trial fires no trigger.

**Test.** `TestNoTriggerBearsOnARestore`.

**Cost.** None.

**An independent try at breaking it.** Triggers on insert and on update that delete the other holder of the value; the restore was refused, and the holder stayed.
