# foreign-keys-off-still-cascades: `PRAGMA foreign_keys = OFF` succeeds, and the next `REPLACE` still deletes the children

**Status:** fixed.

**Found by.** An independent check of the clients.

**How it showed.** The pragma was in one request, and the write in the next. Or the pragma was turned on again inside a transaction, where SQLite ignores it (P56).

**Cause.** The setting ended with its request, and could be changed in a transaction.

**Fix.** A request that has that pragma and no write is refused. At first only a write request with nothing else was, and an independent try got past that with a query, and with a second pragma. A transaction that began with the pragma off keeps it off.

**Cost.** A program that sent the pragma alone must send it with its writes.

**Test.** `TestForeignKeysAreNotTurnedOffAndForgotten` in internal/testing/acceptance/calls.

**An independent try at breaking it.** Twelve sequences by the shell and libSQL, against SQLite; none lost a child that SQLite keeps. The pragma was still forgotten after /v1/query, or beside another pragma (foreign-keys-off-still-forgotten).
