# pragma-swallows-later-statements: what followed a `PRAGMA` in one statement's text was dropped, and the write answered as a success

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** `PRAGMA foreign_keys = ON; INSERT ...`, sent as one statement, got 200 and inserted nothing. `SELECT 1; INSERT ...` was refused.

**Cause.** Most pragmas are answered without SQLite, whose compiler is what noticed a second statement.

**Fix.** Such a text is refused with "send one statement at a time", like any other.

**Test.** `TestAStatementAfterAPragmaIsRefusedAndNotDropped`.

**Cost.** None known.

**Attempts to break it.** An independent check put an insert after 37 pragmas and other statements, through the API, libSQL's protocol and the command line. None that followed a semicolon was dropped. One still was if the semicolon after `PRAGMA foreign_keys = ON` or `defer_foreign_keys` was missing, which SQLite refuses.
