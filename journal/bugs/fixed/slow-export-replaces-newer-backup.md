# slow-export-replaces-newer-backup: a slow export replaced a later one, and kept no copy

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** One export was paused while a second, to the same file, ended with a newer write. The first then replaced that file.

**Cause.** The old file was compared only as it was when the export began.

**Fix.** If another file has taken the name meanwhile, it is kept as `.kept-*`, with the warning.

**Test.** `TestAnExportKeepsTheFileThatALaterOneHasWrittenMeanwhile`, in internal/cli.

**Cost.** Two exports that end in the same instant can still miss each other.

**Attempts to break it.** An independent check reran the case, and raced four exports to one file 15 times. The last write was always in a file. Exports in turn kept no needless copy.
