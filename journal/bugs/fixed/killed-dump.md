# killed-dump: a load of a dump that was killed left a part of the rows, and could not be run again

**Status:** fixed.

**Found by.** An independent check of kills.

**How it showed.** The load of 150,000 rows was killed, or its terminal closed. A table kept 25,000 rows with no sign of that, and a second load was refused as if the first had succeeded.

**Cause.** Only the running command knew that a load was under way, and it did not catch SIGHUP.

**Fix.** Each transaction of a large dump also adds its number to a table that is named for the dump's contents, and that is dropped at the end. A second load goes on from there. It drops nothing, since apps may have written to the partial tables meanwhile. Every command takes SIGHUP as it takes SIGTERM, unless it runs under `nohup`.

**Test.** `TestALoadThatWasCutShortGoesOnWhenItIsRunAgain` in internal/cli/shell.

**Cost.** One more row in each transaction, and one more change of the schema.
