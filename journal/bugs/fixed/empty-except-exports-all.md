# empty-except-exports-all: `export --except ""` wrote every group

**Status:** fixed.

**Found by.** An independent check of the operator's tools, as a lead that a test then confirmed.

**How it showed.** With an unset variable, a file that was meant for one device had all groups.

**Cause.** An empty name was taken for no flag.

**Fix.** It is refused.

**Test.** The script output.txtar, in internal/cli.

**Cost.** None known.

**Attempts to break it.** An independent check gave it `--except=`, an empty file, `{}`, `null` and `[]`. Each was refused, and no file was written.
