# handover-leaves-checked-columns: `replace` left a row with the lost key if a `CHECK` tied two of its owner's columns

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [replace-leaves-parents-behind](replace-leaves-parents-behind.md), on real processes.

**How it showed.** With `CHECK (owner = editor)`, and both compared with `author()`, the row kept the revoked key, and the new device could not change it.

**Cause.** Each statement moved one column, and the row failed its `CHECK` in between.

**Fix.** A row whose update breaks a constraint is tried once more, with the other columns that hold the lost key in the same statement (internal/node/handover.go).

**Test.** `TestAReplacementHandsOverColumnsThatACheckTies` in renew_test.go.

**Cost.** None. A row still stays, and is logged, if both columns are also parts of foreign keys or are pointed at.

**Attempts to break it.** An independent check tied two columns of the primary key, in a row with a counter. It was handed over with its count.
