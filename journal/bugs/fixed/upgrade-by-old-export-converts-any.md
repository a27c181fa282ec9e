# upgrade-by-old-export-converts-any: the procedure for an upgrade changed text in `ANY` columns, since it runs the old build's export

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [csv-upgrade-changes-values](csv-upgrade-changes-values.md), on real processes.

**How it showed.** From b834b71 and ae9fc3f, '007' arrived as 7.

**Cause.** Those builds have [sqlite-export-converts-any](sqlite-export-converts-any.md), and cannot be changed.

**Fix.** The procedure in docs/operating.md has a further step, which sets such columns from the old build's `quote()`. No code has changed.

**Test.** None in the tree, since it needs an old build. The step was run once from b834b71, and kept '007' and '1e3'.

**Cost.** None known.

**Attempts to break it.** An independent check followed the procedure from b834b71 with thirteen values, among them texts with line breaks, quotes and control characters, a blob, and extreme numbers. Each kept its value and its type.
