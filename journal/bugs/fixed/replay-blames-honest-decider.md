# replay-blames-honest-decider: `verify --decisions` named an honest decider's right turns

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** With a `DEFAULT (author())`, a refused write to the root, or one id on two devices.

**Cause.** The replay ran as the verifying device, made only some of staging's checks, and read the calls as they are now.

**Fix.** It runs as the signer, checks partitions, sizes and the gate too, and looks for the call among the inserts in the decision's past. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestAReplayBlamesNoHonestDecider` and `TestACallThatAThiefHasEnteredAgainIsUndoneAndTheHonestOneRuns`.

**Cost.** The replay builds the past tables again for each new decider.
