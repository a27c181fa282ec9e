# keep-through-one-partition: naming a key's last honest operation cancelled its earlier work in other partitions

**Status:** fixed.

**How it showed.** A coordinator entered a shelter, in the root, and then a task, in its group. A revocation that kept through the task cancelled the shelter, which hid the task too.

**Cause.** The cut had entries only for the partitions of the operations that were named.

**Fix.** In the root, the cut keeps the key's operations that are ancestors of a named one. No operation descends from one in another group, so in a group with no named operation it keeps what reached this replica before the last named one, and the answer warns of that. A refusal was rejected, since a thief could then block this kind of cut by writing in a group that has no honest operation to name. A revoker that does not follow all the groups concerned is warned too.

**Test.** `TestKeepingThroughOneOperationKeepsWhatCameBeforeInEveryPartition` and `TestKeepingThroughAGroupsOperationKeepsOnlyItsAncestorsInTheRoot` in internal/core/ledger/revoke_test.go. The first fails without the fix with "cancelled: [5 7 9 10 11], want [9 10 11]". Both first reproductions now pass.

**Cost.** The order of arrival could mislead, and no longer counts: see [keep-through-by-arrival](keep-through-by-arrival.md).

**Attempts to break it.** An independent check ran a replica that had fetched the root before the group. Earlier honest work in the group was cancelled, with only a warning. That part was fixed as keep-through-by-arrival. The rule for the root, which goes by ancestry, was read and no fault was found.
