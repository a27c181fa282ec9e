# date-reads-back-shifted: a `Date` that was saved as SQLite spells times read back hours off

**Status:** fixed.

**Found by.** An independent check of the fixes to the clients, on real processes.

**How it showed.** In Los Angeles, noon UTC came back from `new Date(row.at)` as 20:00 UTC. No release had this.

**Cause.** The fix of [driver-time-outranks-current-timestamp](driver-time-outranks-current-timestamp.md) dropped the `Z`, and JavaScript takes a time with no zone for local.

**Fix.** A `Date`, which the client's types and documents had never offered as a parameter, is refused. The message names `toSQLTime` and `fromSQLTime`, which agree with SQLite both ways.

**Test.** "a time compares with SQLite's own, and reads back in any zone" in clients/typescript/test/client.test.ts.

**Cost.** A JavaScript program that passed a `Date` gets an error. A page that reads Go's times with `new Date` gets none, and must take the changelog's step.

**What else was considered.** A space with a `Z` reads back, but makes `at >= ?` miss a row at exactly that time. The client cannot turn times into dates by itself, since an answer has no column types.

**An independent try at breaking it.** A Date by name, in a transaction and in a live query was refused, and times in a summer-time gap read back rightly; a year below 100 with a zone read as 19xx or 20xx.
