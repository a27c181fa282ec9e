# late-conflict-says-live: a stream's last word on a cancelled write was `live`

**Status:** fixed.

**Found by.** An independent check of streams under load, with revocations.

**How it showed.** Once: a `fates` event called a write cancelled and then live, and no correction came. That run was not repeated. The test below gives the same symptom every time.

**Cause.** A conflict is found in a flush, which may be ahead of the reader, so its line waits. It was queued with the status `live`. If the write was cancelled meanwhile, the line followed the news of that.

**Fix.** The line takes its status when it is told, from the same snapshot as the rest of its batch, as a line about an overwritten write does. Dropping the line was the other choice. But the watch tells of each conflict once, so a write that was revived at once could lose its line.

**Test.** `TestAConflictThatIsToldLateDoesNotCallACancelledWriteLive`, in internal/node.

**Cost.** A conflict's line may have the status `cancelled`.
