# sqlite-differences: the comparison with SQLite failed on three seeds

**Status:** fixed.

**How it showed.** Seed 1018 failed on a `COMMIT` that succeeds here and not in SQLite. Seeds 51601 and 51708 failed through faults of the comparison itself.

**Cause.** On 1018, SQLite's count of broken deferred keys is too high after a `REPLACE`, and it refuses a state in which its own check finds none.
docs/schema.md lists that, and the comparison did not know it. On 51601 the oracle's own indexes had reserved names, which made a rename fail. On 51708 a
statement stored the rowid of a table with no key, which is random by design.

**Fix.** The engine is unchanged: what it commits there breaks no key. The comparison recognises that one case, counts it, clears SQLite's count and goes on to
compare the results. The oracle's indexes have other names, and it gives such a rowid a large value.

**Test.** `TestRareCasesAreCompared` in internal/testing/differential runs the three seeds, each of which failed before. The other known difference, of `OR
IGNORE` and a generated column that would fail, is as docs/schema.md says, and loses no row.

**Cost.** None known.

**Attempts to break it.** An independent check read the three changes to the comparison, and found them sound.
