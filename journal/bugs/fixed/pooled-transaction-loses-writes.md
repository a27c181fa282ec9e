# pooled-transaction-loses-writes: after a failed script, the driver's later writes succeeded and were never saved

**Status:** fixed.

**How it showed.** A script `BEGIN; ...; COMMIT` failed in the middle. The next `db.Exec` of an insert succeeded, and its row was not there once the
pool was closed.

**Cause.** The script stopped with its transaction open, and the connection went back to the pool like that. Later callers joined a transaction that
nobody would commit.

**Fix.** A connection that goes back to the pool rolls its transaction back. If its last call had succeeded, as after a bare `db.Exec("BEGIN")`,
nobody knows of that, so its next statement fails and says so. Otherwise the rest of that transaction would be saved by itself.

**Test.** `TestAWriteAfterAFailedScriptIsSaved` and `TestATransactionDoesNotSpanThePool` in sqldriver/conn_test.go. Without the fix the first fails
with "[] is saved", and the second with "a statement of a transaction that was rolled back: <nil>". The first
reproduction now passes.

**Cost.** A program that sends `BEGIN` and `COMMIT` as separate calls on a `sql.DB`, and relies on getting the same connection, now gets an error. It
must use `Begin` or a `sql.Conn`.

**Attempts to break it.** An independent check ran scripts that leave a `SAVEPOINT` or a `BEGIN` open, with and without a failure, and
`BEGIN` and `COMMIT` as separate calls, on a pool of one. A script that ends with its transaction open succeeds and is rolled back, and the next call
fails and says so. A caller who ignores that failure and sends another statement has that one saved by itself. No write outside such a transaction was
lost. Pools of several connections were only read.
