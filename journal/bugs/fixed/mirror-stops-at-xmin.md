# mirror-stops-at-xmin: a column with the name of one of PostgreSQL's own stopped the mirror

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** A table with a column `xmin` ended the mirror at each start.

**Cause.** Names went to PostgreSQL unchanged.

**Fix.** One function maps each name, and also shortens those of over 63 bytes. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestEveryNameHasAPlaceInTheCopy` in examples/mirror.

**Cost.** None.
