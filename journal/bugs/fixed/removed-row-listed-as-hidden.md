# removed-row-listed-as-hidden: a row that a cascade had removed became a conflict when its `UNIQUE` value was used again

**Status:** fixed.

**Found by.** Reading the rule for conflicts.

**How it showed.** On one device, a shelter was deleted with its task, and the task's tag was given to a new one. The old task was listed as `hidden`.

**Cause.** A life that a cascade hides still exists, so it could lose a value.

**Fix.** A key is not restorable if its last constrained write has been [removed on purpose](../../removed-on-purpose.md).

**Test.** `TestARowThatACascadeRemovedIsNoConflictOnceItsValueIsTaken`.

**Cost.** None.

**An independent try at breaking it.** A grandchild whose UNIQUE value another device had set, removed by a cascade whose parents were entered again; reusing the value listed nothing.
