# mirror-never-recopies-slow-table: a copy that PostgreSQL held up for 30 s was begun again for ever

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** Behind reports of 35 s, a migration never arrived, and nor did any later write.

**Cause.** The mirror read nothing while it waited, and the replica ends a stream that goes unread.

**Fix.** Events wait in a temporary file until their mark has come. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestTheStreamIsReadToItsMarkHoweverLongPostgreSQLTakes` in examples/mirror.

**Cost.** The file is as large as the rows between two marks. Reading and applying no longer overlap, and each line is scanned twice.
