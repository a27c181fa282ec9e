# go-tx-last-insert-rowid-is-zero: in a Go or a phone's transaction, `last_insert_rowid()` of an earlier request was 0

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** An order was inserted, and then a transaction inserted a line with `last_insert_rowid()`. The line was saved with order 0. Outside a transaction that is refused.

**Cause.** `Begin` began with a tally of zeros, and not an unknown one.

**Fix.** It begins with an unknown one, so the statement is refused.

**Test.** `TestATransactionDoesNotGuessAnEarlierRequestsRowID`.

**Cost.** None known.

**Attempts to break it.** An independent check reran the case in Go and in the mobile package, and tried six more transactions in Go. After an insert of their own, `last_insert_rowid()` and `changes()` were right.
