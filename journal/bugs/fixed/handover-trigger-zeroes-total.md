# handover-trigger-zeroes-total: `replace` sets to 0 a total that triggers keep

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** The shifts had 9 hours, and their total 0.

**Cause.** A handover moves one table at a time. The trigger took 9 off the old key's total, found no row for the new key, and the 0 was then moved.

**Fix.** A trigger is off during a move if it writes another table that is being handed over too. Turning all triggers off would have left behind a total that no policy ties to its owner, which its trigger moves rightly.

**Cost.** Such a trigger's writes to other tables are left out too.

**Test.** `TestAHandoverKeepsATotalThatATriggerKeeps` in internal/testing/acceptance/members.

**An independent try at breaking it.** Added an updated_at trigger; it turns off the trigger that moves a total (handover-skips-every-trigger).
