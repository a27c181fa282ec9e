# new-column-reset-untold: a writer was not told when an insert from an older schema reset its value in a new column

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [reused-key-keeps-new-column](reused-key-keeps-new-column.md), on real processes. That fix caused it.

**How it showed.** The founder added a column `medicine`, and set it to 'insulin'. A member who had not heard of the column replaced that row, or inserted the same key. The value became 'none' everywhere, and the founder's stream had no `overwritten` line.

**Cause.** The merge had come to reset a column that a later insert does not list. The watch for overwrites still took such a column for untouched.

**Fix.** `valueGiven` in internal/watch/ownchange.go takes such an insert to set the column's default, unless the column is a counter or has been dropped.

**Test.** `TestAWriterHearsThatAnOlderSchemasInsertHasResetANewColumn` in overwritten_test.go. Without the fix its `REPLACE` and its insert fail with "the writer was told of []".

**Cost.** None.

**Attempts to break it.** An independent check tried 16 races over unique, foreign-key, counter, renamed and dropped columns, and defaults of several types. The writer was told exactly when its row changed. Resumed streams were not tried.
