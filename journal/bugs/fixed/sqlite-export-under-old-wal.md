# sqlite-export-under-old-wal: `export --sqlite` over an earlier report left its `-wal`, so SQLite read the old rows

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A viewer had the last report open in WAL mode. After a new export, SQLite showed a closed shelter as open, or a corrupt file.

**Cause.** The new file took the old one's name, and SQLite applies a log or a journal to whatever has that name.

**Fix.** The command refuses while `FILE-wal` or `FILE-journal` is there.

**Test.** internal/cli/testdata/rowfiles.txtar, which fails without the fix. The independent check's script now gets the refusal.

**Cost.** The viewer must be closed first.

**Attempts to break it.** An independent check exported over a file that SQLite had open in each of four journal modes, and was refused each time. After `PERSIST` or `TRUNCATE` the refusal lasts until the idle journal is removed, as it says.
