# race-detector-slows-sqlite: under the race detector, a statement of 7,000 rows passed the product's ten seconds

**Status:** fixed.

**Found by.** CI, once, on a machine that was also running other work.

**How it showed.** `TestALargeTransactionFollowsAllTheThievesOfOneRow` got a timeout.

**Cause.** The test's SQL takes 0.24 s in an ordinary build, and a profile shows nothing that grows faster than the rows. SQLite is compiled to Go, so the detector also checked each of its loads and stores, though that memory is outside Go's and can show no race. Three other stages shared the cores with it.

**Fix.** Every stage that uses the detector leaves SQLite's code alone, which took the whole test from 9.0 and 9.3 s to 6.3 and 6.1 s on a busy machine. The stages that meet no deadline run at a lower priority. The test and the limit are unchanged.

**Cost.** None.

**Test.** `TestCIKeepsTheRaceDetectorOutOfSQLite` in the root package. The timeout itself did not repeat.
