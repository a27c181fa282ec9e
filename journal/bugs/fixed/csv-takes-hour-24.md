# csv-takes-hour-24: an import saves `24:30`, which SQL reads as NULL

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [csv-takes-unreadable-dates](csv-takes-unreadable-dates.md).

**How it showed.** That, and `2012027` passed for a Julian day of the year 796 (P165).

**Cause.** The forms followed SQLite's parser, and not what it then computes.

**Fix.** Hours end at 23, and a Julian day must be of 1900 to 2099.

**Cost.** `24:00` and other centuries' Julian days are refused.

**Test.** `TestATimeThatSQLWouldMisreadIsRefused` in internal/transfer.

**An independent try at breaking it.** Eleven more times at the edges; just `9999-12-31T23:59:59-05:00` was saved and read as NULL.
