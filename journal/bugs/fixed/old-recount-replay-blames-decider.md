# old-recount-replay-blames-decider: after an upgrade, a replay blamed a decider whose procedure had recounted

**Status:** fixed.

**Found by** an independent check of the fix for saved counters.

**How it showed.** A procedure had set an undecided `COUNTER` under b0b9117f. The new build's replay named that turn as wrong.

**Cause.** The replay ran old SQL under the new rule, by which no trigger recounts.

**Fix.** A block that does not replay is tried once more with the meaning that counters had in b0b9117f. A procedure that says `recount()` gets a clear error.

**Test.** `TestAReleasesProcedureThatHasRecountedStillReplays`, on a folder that the release made.

**Cost.** New calls of such a procedure are refused, with the reason, until a founder changes it.
