# verify-reads-tables-own-cache: `verify` passed a damaged page of the tables that the process had cached

**Status:** fixed.

**Found by** an independent check of repairs.

**How it showed.** A query or an earlier `verify` read a page of `tables.db`, and a bit of the page then went bad. `verify` said that all was well until a restart. Nothing was lost, since the tables are rebuilt from the log.

**Cause.** [The earlier fix](verify-reads-the-cache.md) had the system forget its copy of the file, but the page store has a cache of its own.

**Fix.** `pages.Store.Uncache` empties that cache too.

**Test.** `TestVerifyReadsTheTablesFromTheDiskAgain` in internal/node.

**Cost.** A `verify` empties the cache of pages, which later reads fill again.
