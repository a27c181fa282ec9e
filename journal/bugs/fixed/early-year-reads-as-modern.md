# early-year-reads-as-modern: `fromSQLTime` reads the year 1 as 2001 if the time has a zone

**Status:** fixed.

**Found by.** An independent try at breaking the fixes to times.

**How it showed.** `0001-01-01 00:00:00+00:00`, which is how some Go drivers store an unset time, came back as 2001.

**Cause.** Only a time with no zone was respelt in ISO form. JavaScript guesses the century of any other.

**Fix.** Every time is respelt.

**Cost.** None.

**Test.** "a time compares with SQLite's own" in clients/typescript/test/client.test.ts.
