# failed-dump-leaves-tables: a large dump that failed part of the way left its tables behind

**Status:** fixed.

**How it showed.** A dump of over 10,000 rows had a broken foreign key near its end. The load failed, but its tables stayed with some of their rows, and a second load was refused.

**Cause.** Such a dump is several transactions, and nothing undid the earlier ones.

**Fix.** After a failure or an interruption, the load drops the dump's tables in one change of the schema. It first refuses a large dump that names a table which the database has, since rows that it added there could not be taken back.
To try the whole dump first would double the time of every load, and would not cover a full disk or Ctrl-C.

**Test.** internal/cli/testdata/dump_fails.txtar.

**What is left.** The dropped rows stay in the log. A load that is killed, or loses its replica, cannot clean up.
