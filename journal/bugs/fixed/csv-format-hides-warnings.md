# csv-format-hides-warnings: `sql --format csv` drops a write's warning

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** A counter that was saved back gave no warning (P210). By reading, an import of CSV dropped a disowned device's warning too (P204).

**Cause.** The warning was skipped with the report, which would not be a record.

**Fix.** It goes to standard error. An import has it among its notes.

**Cost.** None.

**Test.** cli/testdata/csv_warnings.txtar. `TestADeviceThatItsLogCannotConvinceIsToldByTheRefusal` has the import's note.

**An independent try at breaking it.** A counter was saved back in a transaction, with RETURNING; the warning went to standard error, and the records were clean.
