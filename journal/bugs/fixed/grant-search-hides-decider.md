# grant-search-hides-decider: the console's search by name left out the grants that `appoint` had made

**Status:** fixed.

**Found by** an independent check of the console.

**How it showed.** A device with a live grant of the deciders' role looked revoked.

**Cause.** A name goes with a grant, and those grants have none.

**Fix.** A name finds every grant of its device.

**Test.** `TestAGroupThatGetsNoAnswersSaysSoAndAStolenWitnessStaysOut`, in a browser.

**Cost.** None.
