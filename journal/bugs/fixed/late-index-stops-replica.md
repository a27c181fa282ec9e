# late-index-stops-replica: an index that arrives over many long values runs the fold out of memory

**Status:** fixed.

**Found by.** An independent check of the stated limits.

**How it showed.** A founder who was offline indexed a column with 160 MB of blobs. The member's replica stopped, and repaired itself in about ten seconds.

**Cause.** SQLite's sorter keeps one whole key for each run of about a megabyte.

**Fix.** A table with over 8 MiB of long values is filled again under its new index, so nothing is sorted. Every table that is filled again now has its indexes first.

**Cost.** A new index scans its table once more. Filling a table again is slower if it has indexes.

**Test.** `TestAnIndexArrivesOverManyLongValues` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** CREATE INDEX between writes in one transaction, over 72 MB of long values with a full-text index, then a past view, a kill and verify; held.
