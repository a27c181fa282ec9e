# root-delete-hides-unseen-write: a group's offline write is not listed if its parent in the root is deleted later

**Status:** open.

**Found by.** A trial on real processes, with the example's grouped schema.

**How it showed.** A coordinator who was offline entered a task at a shelter. Another then deleted that shelter. After they had synced, the task was gone, and `tidewatch conflicts` did not list it.
The same write is listed as stranded if it is later by the clock, or if the schema has no groups. The row is still in `tidewatch_hidden`. Rules 1 hide it too.

**Cause.** No operation in the root has one of a group in its past, so [the list goes by time](../conflicts-and-settlements.md) there. An earlier write counts as seen.

**What was tried.** Nothing was built. To list every such write would list a shelter's whole stock whenever it is closed. A delete in the root could mark the heads of the groups that its writer follows,
as a policy change does. That changes the format, and says nothing of the groups that the writer does not follow.
