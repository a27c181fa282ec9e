# revived-row-stays-with-lost-key: a row that the thief had deleted comes back under the revoked key

**Status:** open if another device than the inviter moves the cut, and otherwise fixed.

**Found by.** An independent try at breaking the fix of [replace-launders-thiefs-write](replace-launders-thiefs-write.md), on real processes.

**How it showed.** A thief deleted a row, and the device was replaced with `--keep-all`. After the new phone had joined, a tighter cut brought the row back with the old key. Nothing is lost, but the new phone may not write the row.

**Cause.** The handover ran only at the join. So an insert that a wider cut revived stayed with the lost key too.

**Fix.** The inviter repeats the handover each time that it saves a revocation of the key, or withdraws one, while the key is no member. The rows go to the successor, or to that one's own if the inviter has replaced it too.
If a row cannot go, the answer says why, and that `recut KEY --keep-live` tries again. A full book of tickets forgets a successor last.

**What is still open.** A cut that another device moves hands nothing over until that command is run on the inviter. So it is with a row that reaches the inviter after the join. The row is right meanwhile, and shows everywhere. The inviter does not act on hearing of the move, since a thief could then have it sign any row: see [the rule](../handover.md).
Left to try: name the successor in its grant, so that whoever moves the cut can hand over. That changes the format of grants.

**Test.** `TestARowThatACutBringsBackGoesToTheReplacement`, and successor_test.go beside it, in internal/testing/acceptance/members. `TestBugARowThatAnotherDevicesCutBringsBackGoesToTheReplacement` is expected to fail.

**Cost.** A revocation of a replaced key reads the tables that have owners.

**An independent try at breaking it.** It found [repeated-handover-replaces-successors-row](repeated-handover-replaces-successors-row.md), [second-replace-feeds-first-successor](second-replace-feeds-first-successor.md) and [recut-hides-handover-warning](recut-hides-handover-warning.md).
