# failed-batch-stops-group: two slow calls that failed together stopped the group for good

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** The decider spun, with no alert.

**Cause.** The failed try used up the save's time, and the next save joined the calls again.

**Fix.** Calls that have failed together are all tried alone in the same save. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestSlowCallsThatFailTogetherAreAnsweredAlone`.

**Cost.** Such a save holds up showing for longer.
