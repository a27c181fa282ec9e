# csv-large-row-saves-part: a CSV row that was too large for an operation passed the dry run, and stopped the import part of the way

**Status:** fixed.

**How it showed.** The second row of a file had three fields of 400 KB. The dry run passed, and the import saved the first row and failed.

**Cause.** The trial had the ledger sign only the first row for each combination of tables and groups.

**Fix.** It also signs each row of half an operation's size or more.

**Test.** `TestCSVWithARowThatNoOperationHoldsSavesNothing` in rowfiles_test.go fails without the fix with "the 1 rows before line 3 are saved".

**Cost.** None known.

**Attempts to break it.** An independent check imported rows just under and just over an operation's size, several large rows in one file, a key
of 2,000 bytes and an indexed value of as many. The dry run and the import agreed each time, and each file was saved whole or not at all.
