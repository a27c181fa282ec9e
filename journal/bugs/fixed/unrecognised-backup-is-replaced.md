# unrecognised-backup-is-replaced: `export` replaced a backup that it did not recognise

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** A backup with one bad bit in its first 14 bytes, or in the text form of age, was replaced with exit 0 and no kept file.

**Cause.** Whatever did not begin like an export was taken for a file that need not be looked at.

**Fix.** Every old file that is not empty, and was not compared to its end, is kept. `import` and `--identity` read the text form of age. Other outputs refuse to replace that form, and a file that they cannot read.

**Test.** internal/cli/testdata/backup_is_kept.txtar.

**Cost.** An unrelated file of that name is kept too.

**What failed, and wrong guesses.** The first fix let `export --sqlite` replace a backup whose first bytes were damaged, which the search of backups found at seed 29. It now replaces only a SQLite database. `value get` and `propose` still replace such a file if they are given its name.

**An independent try at breaking it.** An export over a backup with 4,096 zeroed bytes; the old file was kept.

**An independent try at breaking it.** Exports over appended, gzipped, zeroed and cut files, a peer's and another database's; every one was kept.
