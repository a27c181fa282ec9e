# export-fails: one valid row made the export to SQLite fail on every replica

**Status:** fixed.

**How it showed.** A row on which a generated column or an index gives NULL here, such as malformed JSON, made `export --sqlite` fail for as long as it showed.

**Cause.** The export spelt those expressions for a plain SQLite, where they fail.

**Fix.** The export first asks which of them fail on some row. Such a column is written as an ordinary one with its values, and such an index is left out. A
table with generated columns is not exported as `STRICT`, since nothing has held their values to their types.

**Test.** `TestAFailingExpressionDoesNotStopTheExport` in fold_test.go. It fails without the fix with "malformed JSON". All three first reproductions now pass.

**Cost.** The export reads a table once more for each expression that can fail.

**Attempts to break it.** An independent check found that it left things out in silence, and that one row could stall it
([export-stalls](export-stalls.md)). No plain SQLite can hold an index that fails on a row, and a partial or guarded one would serve none of its queries, so it
was still left out, until [export-drops-index](export-drops-index.md). But the file now lists each omission with its definition in `tidewatch_omitted`, and the command line names them. Any other index, view or
trigger that SQLite refuses is listed too, in place of failing the export.
