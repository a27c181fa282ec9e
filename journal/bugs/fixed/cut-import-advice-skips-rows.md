# cut-import-advice-skips-rows: the advice after a CSV import was cut off left rows out

**Status:** fixed.

**Found by.** An independent check of the command line under kills.

**How it showed.** `serve` was killed during an import, and the command said to carry on after the last saved line. The table then had 199,950 rows of 200,000.

**Cause.** A row that points at a later row is saved after that row, so the saved rows are not the file's first.

**Fix.** The command advises to import the whole file again with `--update`, as the replica's own error does.

**Test.** The test of an interrupted import in internal/cli/files_test.go.

**Cost.** None.
