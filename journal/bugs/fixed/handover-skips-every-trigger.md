# handover-skips-every-trigger: an `updated_at` trigger makes `replace` skip every trigger of its table

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [handover-trigger-zeroes-total](handover-trigger-zeroes-total.md), which caused it.

**How it showed.** A total that no policy ties to its owner stayed under the lost key.

**Cause.** One trigger that wrote a moved table turned off all the table's triggers.

**Fix.** Each trigger is silenced by itself, at any depth, through its `WHEN`.

**Cost.** One more call of a function each time that a writing trigger fires.

**Test.** `TestAHandoverKeepsATotalThatATriggerKeeps` in internal/testing/acceptance/members.

**An independent try at breaking it.** One trigger that does both jobs; it showed handover-skips-mixed-trigger.
