# merged-foreign-keys-refuse-inserts: after two founders each add a table's 64th foreign key, no device can give the 65th a value

**Status:** open.

**Found by.** An independent check of the stated limits, on real processes.

**How it showed.** Each such insert or update fails with "the number of references is 65, above the limit of 64" (P77).

**Cause.** A merge may exceed `limit.TableParts`, but a change lists its references by position, and their number has that limit.

**Fix.** None has been built. Left to try: allow `limit.Columns` references, under a new rules number.

**Test.** `TestBugMergedForeignKeysRefuseInserts` in internal/testing/acceptance/schemas/bug_merged_limits_test.go is expected to fail.
