# csv-refusal-saves-part: an import that had saved rows was answered with a 4xx

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A CSV file of two groups got 403 `allowance_spent`, with its first row saved. That status promises that nothing was.

**Cause.** A job's failure had a status of its own unless a line of progress had gone out.

**Fix.** An import of rows or of operations that has saved anything answers 200, with the error and the report in its last line.

**Test.** `TestAnImportThatHasSavedAPartHasNoErrorStatus`, in internal/api.

**Cost.** None known.

**Attempts to break it.** An independent check reran the case, and imported five faulty CSV files and four damaged exports on real processes. No 4xx had saved anything, and each report said what was saved.
