# csv-trial-ignores-allowance: a CSV file passes its trial though the device cannot pay for all of it

**Status:** open.

**Found by.** An independent check of the operator's tools.

**How it showed.** A dry run said "30,000 rows can be saved". The import saved 9,000, and failed with the right line (P165).

**Cause.** The trial has the ledger judge only one batch for each table and group.

**Fix.** None has been built.

**Left to try.** The trial knows only the sizes of the values, and a row's references to its parents can cost as much again, so a sum of those would only narrow the gap. It would have to stamp and price each batch.

**Cost.** None.

**Test.** `TestBugAFileBeyondTheAllowancePassesItsTrial` in internal/transfer is expected to fail.
