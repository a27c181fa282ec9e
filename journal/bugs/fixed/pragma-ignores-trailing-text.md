# pragma-ignores-trailing-text: a statement after a pragma with no semicolon was dropped

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [pragma-swallows-later-statements](pragma-swallows-later-statements.md), on real processes. That fix missed this case.

**How it showed.** `PRAGMA foreign_keys = ON`, a line break and an `INSERT` ended well and inserted nothing.

**Cause.** Only what followed a semicolon was refused.

**Fix.** A pragma must have SQLite's form, and nothing else.

**Test.** `TestAStatementAfterAPragmaIsRefusedAndNotDropped`.

**Cost.** None known.

**Attempts to break it.** An independent check tried twenty forms, with quoted names, signs, comments and missing semicolons. No write was dropped. Of the sound forms only `PRAGMA name == value` was refused.
