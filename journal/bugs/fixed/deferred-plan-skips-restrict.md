# deferred-plan-skips-restrict: one client's `defer_foreign_keys` let another's statement pass a `RESTRICT`

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** After one request had run a `REPLACE` under that pragma, a later one with the same text and no pragma was saved, though a child had `ON DELETE RESTRICT`. No row was left broken.

**Cause.** SQLite leaves `RESTRICT` out of what it compiles under the pragma, and plans were cached by their text alone.

**Fix.** The pragma is part of the cache's key.

**Test.** `TestDeferringKeysInOneTransactionSparesNoRestrictInTheNext`.

**Cost.** None known.

**Attempts to break it.** An independent check turned the pragma on and off inside a transaction, under savepoints and around a trigger's `REPLACE`. Each statement did what it does in SQLite.
