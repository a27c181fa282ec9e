# shell-forgets-foreign-keys-off: the shell accepted `PRAGMA foreign_keys = OFF`, and then let cascades delete rows

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** A script that emptied and refilled a table under that pragma exited with 0, and all the table's children were gone. Through libSQL it was refused, as documented.

**Cause.** The shell sent the pragma as a request of its own, and a request remembers nothing.

**Fix.** The shell repeats it at the start of each later transaction.

**Test.** keys-off.txtar, in internal/cli.

**Cost.** An error's statement number then counts the pragma, and says so.

**Attempts to break it.** An independent check spelt the pragma in other ways, turned it on again, and ran migrations and `RETURNING` under it. No cascade ran while it was off, and a rebuild of a parent table was refused.
