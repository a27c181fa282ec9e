# damaged-line-keeps-out-all-values: one bad bit in a backup's list of erased values kept every value out

**Status:** fixed.

**Found by** an independent try at breaking [restore-resets-erase-after](restore-resets-erase-after.md), which made it worse by putting that list first.

**How it showed.** None of 20 sound photos came back from a backup with one flipped bit.

**Cause.** The reader stopped at the first line that it could not parse.

**Fix.** The reader goes on at the next handle, and fails at the end. Each body is verified against its handle anyway.

**Test.** `TestABadBitInABackupsListOrSettingsKeepsOutNoValue`.

**Cost.** None. A bad digit in a value's size still takes with it the values that the wrong size covers.

**An independent try at breaking it.** zeros, a gap and stray newlines in a backup's list of erased values; each import failed with a reason, and brought all three live values.
