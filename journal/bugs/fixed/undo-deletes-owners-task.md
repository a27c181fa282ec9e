# undo-deletes-owners-task: revoking a thief deleted the assignments of the phone's owner

**Status:** fixed.

**Found by** an independent check of the volunteers' app.

**How it showed.** The thief had declined two tasks and taken them again. Both were then offered to everyone, though one was done.

**Cause.** `take_task` could update an assignment, and its `UNDO` always deleted one. No `UNDO` could know the status from before the thief's first write.

**Fix.** The procedure only makes new assignments. For an old one it holds the task, and the app then accepts by an ordinary write, which the revocation cancels.

**Test.** `TestRevokingAThiefWhoHasTakenTasksAgainLeavesTheOwnersAssignments`, in a browser.

**Cost.** A database with the old examples/taking.sql offers no Take until it has migrated.
