# csv-saves-part: a CSV file passed its dry run, and was then saved in part

**Status:** fixed.

**How it showed.** A founder's file had a misspelt group. The dry run passed, and the import saved the rows before that one and stopped.

**Cause.** The trial asked only the policies. The ledger also demands that the group exists and is followed, that a transaction stays in one, and that
a grant can be used there.

**Fix.** The trial has the ledger sign and validate a row, and take that back, once for each combination of tables and groups that the file writes.

**Test.** `TestCSVWithARowThatNoGroupTakesSavesNothing` in rowfiles_test.go. Without the fix the dry run reports no failure. The first reproduction
now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran rows of growing size. One that no operation can hold still passed the dry run: see
[csv-large-row-saves-part](csv-large-row-saves-part.md). An allowance that runs out also stops an import part of the way, as docs/api.md has always
said.
