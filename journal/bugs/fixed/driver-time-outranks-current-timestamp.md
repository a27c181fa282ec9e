# driver-time-outranks-current-timestamp: a `time.Time` counted as later than every `CURRENT_TIMESTAMP` of its day

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** `DELETE … WHERE created < ?`, with a time ten seconds before a row's default, deleted the row. `created = ?` with the row's own time found nothing.

**Cause.** Go wrote `2027-01-09T06:40:30.000000000Z`, and SQLite writes `2027-01-09 06:40:30`. A space sorts before `T`. The TypeScript client sent a `Date` with a `T` too.

**Fix.** Go, and TypeScript's `toSQLTime`, spell a time as SQLite does, in UTC. A whole second has no decimals. Any other time has three, as with `'subsec'`, and more only if it needs them. A year outside 0 to 9999 would not sort, and is refused.

**Test.** `TestATimeComparesWithSQLitesOwn` in sqldriver, and "a time compares with SQLite's own…" in the TypeScript client.

**Cost.** Times that earlier builds stored still read back. But within one day they sort after the new ones, and equal none, until the changelog's `UPDATE` has rewritten them. A bare date, such as `CURRENT_DATE`, sorts before its own midnight, as in SQLite: compare it with `date(?)`.

**What else was considered.** An option would have left the default wrong. A collation on each time parameter would compare both spellings rightly, but no index could serve it, and `expires < datetime('now')` would stay wrong. libSQL's clients turn a `Date` into a number before the replica sees it.

**Attempts to break it.** An independent check found [date-reads-back-shifted](date-reads-back-shifted.md).
