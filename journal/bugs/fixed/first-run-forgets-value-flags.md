# first-run-forgets-value-flags: a first run that fetched no database forgot the flags for values

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** The next run fetched every photo, and had a wait of 14 days.

**Cause.** Only the keeper saved the settings, and it opens once the schema has an erasable column.

**Fix.** The node saves them when it starts.

**Test.** internal/cli/testdata/value_settings.txtar.

**Cost.** A folder that is given such settings has `values/` even if its database has no values.

**An independent try at breaking it.** Killed the first run; the next still had its cache.
