# root-delete-hides-unseen-write: a group's offline write is not listed if its parent in the root is deleted later

**Status:** fixed.

**Found by.** A trial on real processes, with the example's grouped schema.

**How it showed.** A coordinator who was offline entered a task at a shelter. Another then deleted that shelter. After they had synced, the task was gone, and `tidewatch conflicts` did not list it.
The same write is listed as stranded if it is later by the clock, or if the schema has no groups. The row is still in `tidewatch_hidden`. Rules 1 hide it too.

**Cause.** No operation in the root has one of a group in its past, so [the list went by time](../../conflicts-and-settlements.md) there. An earlier write counted as seen.

**Fix.** The root cannot name a group's operations, but a group's can name the root's. So an operation of the deleter's in the group that does not descend from the delete was signed before it,
and the deleter had all its past. An earlier write counts as seen only if there is such a *witness*. Just before the delete, the writer signs a merge in each group that loses rows, so that there is one.
A witness must be live, so every follower of the group has it. No format, verdict or row changes, and all that was listed before still is.

| option | what happens |
| --- | --- |
| List every write of a group | Closing a shelter lists its whole stock, even on a single device |
| Witnesses, with no change to the writer | A hub that never writes in a group lists that group's whole stock |
| The delete marks the groups' heads, as a policy change does | It arrives in one piece, but changes the format, and tells every member of the root who writes in each group |
| The deleter dismisses what it has seen | An operation for each write, and it needs the right to have made each |
| **Witnesses, and a merge before the delete** | Chosen. It is the only one that was built |

**Test.** `TestAGroupsUnseenWriteIsListedWhenItsParentInTheRootIsDeletedLater` and three others, in internal/testing/acceptance/rows/root_delete_test.go. The slow model has the same rule.
The older searches missed two planted faults in the fix, since the one that has real writers delete in the root founds its databases under rules 1.
`TestAGroupsWriteIsListedUnlessADeleterInTheRootHadIt` catches both, and passed 300 histories. It compares the list with the model, and with what each deleter's tables showed.

**Cost.** None of this was timed.

- One merge in each group that loses rows and has others' news, charged to the deleter's allowance there.
- A deleter who does not follow a group has seen none of it, so every write to the removed rows there is listed. If it follows the group and cannot write there, those since its last operation there are.
- A replica that gets the delete before the merge lists the seen writes meanwhile, and may tell their writers on the change stream.
- A list that meets such a delete reads the log's index once, to find the deleter's chain.

**Attacked by.** An independent check, which reproduced three ways in which a write still vanished unlisted. Each is fixed, and has a test in the same file.

- **A delete under rules 1 went by time alone.** That had been chosen, because released builds sign no witnesses. A merge is valid under rules 1, so this build now signs witnesses there too, and there is one rule for all deletes.
  For a released build's delete, two histories have the same bytes: in one the deleter had the write, and in the other it had not. Listing only where a later operation of the deleter's proves that it lacked the write would miss the usual case, a hub that never writes in the group.
  So such writes are all listed. A needless line can be dismissed once the rules are raised, and a missing line cannot be noticed.
- **A device that was put back to a backup made a false witness,** if it wrote in the group before it had fetched its own delete. A witness must now be no later than the delete, and both times are by one device's clock.
- **A delete in an open transaction hid a child that arrived before the `COMMIT`,** with or without groups. The operation descends from all that has arrived, so it counted as having seen the child.
  Such a `COMMIT` now fails with "database is locked", as it did for a write to the deleted row itself. The check walks the rows below, so it costs about what the cascade does.

**Two copies of one key** that were in use at once were taken for one writer, so what one had seen was not listed after the other's delete. A witness must now be a merge with the delete's own time: see [left-group-counts-as-seen](left-group-counts-as-seen.md).
`TestAWriteThatNobodySawRemovedStaysListed` has the case.

**An independent try at breaking it.** Offline additions, edits and grandchildren in two groups, against a parent that was deleted and entered again (in one transaction or two), replaced by a change of key, deleted by two devices, or also deleted by a device that had seen them and was then revoked; all 30 writes were listed.
