# crash-renumbers-rowids: a crash gives the latest rows of an indexed table other rowids

**Status:** open.

**Found by.** A reading of the documents against the requirements.

**How it showed.** In a table with a text key and a full-text index, a saved row had the `rowid` 1 before a crash, and -1 after it. A rowid that an app has kept then names no row, or another (P3, P15).

**Cause.** No operation carries [that number](../local-rowids.md). The writer hands its numbers to the fold in memory, so the rows that are folded again after a crash are numbered as if they had come from a peer.

**Fix.** None has been built. Left to try: save the numbers in the journal beside the operation. A rebuild of the tables would still lose them, and only numbers that are derived from the key would be alike on every device.

**Test.** `TestBugACrashRenumbersTheLatestRows` in internal/testing/acceptance/schemas/bug_crash_renumbers_rowids_test.go is expected to fail.
