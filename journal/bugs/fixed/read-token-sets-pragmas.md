# read-token-sets-pragmas: a query with the read-only token set pragmas for everyone

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** `EXPLAIN PRAGMA legacy_alter_table = 1; sqlite_master` was refused, but the founder's next `RENAME` was then signed without rewriting views and triggers, which failed on every device.

**Cause.** SQLite sets such a pragma while it compiles it. Only a text that began with `PRAGMA` was vetted, and the connection that answers for `sqlite_master` is shared.

**Fix.** `EXPLAIN PRAGMA` is refused before it is compiled. A pragma that may only be read reaches SQLite by its name alone.

**Test.** `TestNoQuerySetsAPragmaForOthers`.

**Cost.** None known.

**Attempts to break it.** An independent check sent 702 requests that hid a pragma behind comments, odd spaces, byte order marks, other statements or a table function, as queries and through libSQL. None set one.
