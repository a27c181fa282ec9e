# dump-mixes-bracketed-names: a dump with the tables `t` and `"[t]"` loads the first with its columns swapped

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** Both tables had no key, and their columns in different orders.

**Cause.** The loader trimmed every kind of quote from a name, so it took the two for one table.

**Fix.** It reads names as the sandbox does.

**Cost.** None.

**Test.** internal/cli/testdata/dump.txtar.
