# handover-skips-mixed-trigger: `replace` skips a trigger that keeps a total and also stamps its own row

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [handover-skips-every-trigger](handover-skips-every-trigger.md).

**How it showed.** The total stayed under the lost key.

**Cause.** A trigger's write to its own table counted as one that would disturb the move.

**Fix.** Only a write to another table that is being handed over counts.

**Cost.** A trigger that stamps its rows stamps them at a handover, as in d1b82ab3.

**Test.** `TestAHandoverKeepsATotalThatATriggerKeeps` in internal/testing/acceptance/members.

**An independent try at breaking it.** A trigger that moves a total, and a second on that table that stamps the handed row; the total moved, and the stamp was skipped, as documented.
