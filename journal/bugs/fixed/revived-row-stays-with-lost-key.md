# revived-row-stays-with-lost-key: a row that the thief had deleted comes back under the revoked key

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [replace-launders-thiefs-write](replace-launders-thiefs-write.md), on real processes.

**How it showed.** A thief deleted a row, and the device was replaced with `--keep-all`. After the new phone had joined, a tighter cut brought the row back with the old key. Nothing is lost, but the new phone may not write the row.

**Cause.** The handover runs only at the join. So an insert that a wider cut revives, or that arrives late, stays with the lost key too.

**What was tried.** The inviter repeated the handover each time that it changed the key's cut. That passed the test below, and an independent try at breaking it found two losses:
[repeated-handover-replaces-successors-row](repeated-handover-replaces-successors-row.md) and [repeated-handover-wipes-offline-count](repeated-handover-wipes-offline-count.md). The inviter cannot know what the successor has written offline, so the repetition was taken out.

What stays of it is a warning. An inviter that changes the cut names the tables in which the lost key has rows, and the successor. A full book of tickets forgets a successor last.

**Left to try.** A copy that yields to every write under the new key, and is listed if there is one. Or name the successor in its grant, so that `author()` can match both keys and no row need move. Each needs new rules.

**Test.** `TestBugARowThatACutBringsBackGoesToTheReplacement`, in internal/testing/acceptance/members, is expected to fail. `TestAChangeOfAReplacedKeysCutWarnsOfTheRowsThatComeBack` holds the warning.

**Cost.** A revocation of a replaced key reads the tables that have owners.

**An independent try at breaking it.** 424 random moves of a replaced key's cut, moves on other devices, a successor that had entered the row again, and a key replaced twice; the moves held, and the rest showed repeated-handover-wipes-offline-count, repeated-handover-replaces-successors-row, second-replace-feeds-first-successor and recut-hides-handover-warning.

**Closed by** [heirs](../../heirs.md): a replacement inherits the lost key, and no row is copied. The test is `TestARowThatACutBringsBackIsTheHeirs`, in internal/testing/acceptance/members.
