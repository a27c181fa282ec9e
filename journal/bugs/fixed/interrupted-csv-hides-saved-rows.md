# interrupted-csv-hides-saved-rows: an interrupted CSV import did not say that it had saved rows

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** Ctrl-C during an import of 60,000 rows printed only "interrupted", and 5,000 rows stayed saved. A second run doubled them.

**Cause.** Only the replica's own error told how far it had come, and an interruption or a killed replica never delivers that.

**Fix.** The command then says that the first rows may be saved, and how to find the line at which to carry on. It cannot name that line, since the last operation may be saved after the answer has broken off. The independent check's script asks for the line, and so still objects.

**Test.** `TestAnInterruptedImportSaysThatRowsMayBeSaved`, in internal/cli.

**Cost.** None known.

**Attempts to break it.** An independent check ended imports with SIGINT and SIGTERM, with no `serve`, and by stopping and killing `serve`. Each said that rows were or might be saved, and those were the file's first. SIGHUP ends the command with no word, and with `--json` the code is `bad_request`.
