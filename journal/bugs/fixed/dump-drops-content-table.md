# dump-drops-content-table: loading a dump leaves out a user's table called like a full-text index's `_content`

**Status:** fixed.

**Found by.** An independent check of imports, at d1b82ab3.

**How it showed.** The load exited with 0, and the table was gone.

**Cause.** The insides of an index were known by their suffixes alone.

**Fix.** They are worked out from the index's options. The user's table is then loaded, and the index is refused, as it needs that name.

**Cost.** None.

**Test.** `TestAUsersTableIsNotTakenForTheInsideOfAnIndex` in internal/transfer.

**An independent try at breaking it.** Nine dumps with other options and names; no table was dropped in silence, but a vacuumed database's dump could not be loaded (vacuumed-dump-cannot-load).
