# handover-drops-concurrent-edit: a replacement loses another member's concurrent edit to a row whose key it changes

**Status:** fixed, as a conflict that a person settles. The rows are as they were until then.

**Found by.** An independent check that attacked the fix of [replace-leaves-parents-behind](replace-leaves-parents-behind.md), on real processes.

**How it showed.** A row had the lost device's key in its primary key, and pointed at one of that device's rows. Another member edited it while the device was replaced. The edit showed nowhere, and was not in `tidewatch_hidden`. Its operation is still in the history.

**Cause.** A handover is an ordinary write, and a change of key is a delete and an insert. So an update under the old key is lost, as docs/schema.md says of every change of key. But here nobody wrote that change by hand.
Before that fix, such rows moved only under `ON UPDATE CASCADE`, where the edit was lost too.

**What was tried.** At first it was only reasoned about. The inviter cannot know of an edit that has not reached it. For the edit to follow the row, a change of key would have to name the row that it continues, with new rules of merging for two moves of one row and for a move that is cancelled.
For the inviter to repeat late edits would give them its own name and rights, so that revoking their author would not undo them.

A second look, also only reasoned, came after [same-move-doubles-counters](same-move-doubles-counters.md), since an insert can now name the row that it continues. That settles only two inserts of one row. To apply the old row's updates to the new one,
the fold would have to write a row that no policy had allowed their author to write, since policies read the key. Whoever may insert a row could also name any other as its source.
For the editor's own device to repeat the edit keeps the right name and rights. But it would then sign writes because of a move that may be a thief's, and they would outlast that thief's revocation.

Forwarding was then built as a prototype, in the writer and the fold. Every change of key signed the old key, and the writes to that row which it had seen. The fold wrote each other update of the old row to the new one too, just after the move.
The handover kept the edit, and so did a plain change of key in either order of arrival. The judge of thefts and the slow model's histories passed their usual seeds. It was left out, since these cases were right without it and wrong with it:

| case | with forwarding |
| --- | --- |
| A member may edit only the row `draft`. The founder renames it `final`, and the member edits `draft` | The edit shows in `final`, which no policy allows |
| A thief moves a row onto another, and an honest device edits the first. The thief is revoked | The second row keeps the edit for good |
| One device moves a row. Another enters a new row under the old key, and adds 7 | Both rows gain 7 |
| One device adds 1 to 40, and both make the same change of key | 42 |

The comparisons with SQLite, and of one transaction with several, failed on 14 seeds, which were not examined.
A sound version must judge each forwarded update by the new row's policies, keep it live only while both it and the move are, and know which life of the old row it wrote. A row's history can express none of those.

An editor that follows the change stream is told: a change of key deletes the row that it edited, which gives an `overwritten` line.

The fix of replace-leaves-parents-behind stays, since the old bug was worse: a new device was left for good without every row that another pointed at, with no concurrency needed.

**As a conflict.** Every replica lists the edit as `stranded`, and its writer hears of that. One call applies it to the row under the new key. A person chooses that row, and the policies judge it, which is what forwarding could not do. `TestAnEditThatAHandoverStrandsIsAConflict` checks that. See [conflicts and settlements](../../conflicts-and-settlements.md).

**An independent try at breaking it.** An offline addition and edit in a group, applied to the new key by two devices at once; listed as stranded, and counted once.
