# revived-row-stays-with-lost-key: a row that the thief had deleted comes back under the revoked key

**Status:** open.

**Found by.** An independent try at breaking the fix of [replace-launders-thiefs-write](replace-launders-thiefs-write.md), on real processes.

**How it showed.** A thief deleted a row, and the device was replaced with `--keep-all`. After the new phone had joined, a tighter cut brought the row back with the old key. Nothing is lost, but the new phone may not write the row.

**Cause.** The handover runs only at the join.

**Fix.** None was built. Left to try: have the inviter repeat the handover when it moves the cut of a key whose successor it knows. The cut may be moved on another device, though, which knows no successor.

**Test.** `TestBugARowThatACutBringsBackGoesToTheReplacement`, in internal/testing/acceptance/members.

**Cost.** None.
