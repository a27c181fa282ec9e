# halted-group-looks-answered: the console showed a green "all answered" for a group that had halted

**Status:** fixed.

**Found by** an independent check of the console.

**How it showed.** The decider or the witness was revoked, or decisions were cancelled while the witness was away.

**Cause.** The page subtracted the greatest turns, and never looked at the pair's grants.

**Fix.** The page counts from `answers`, and shows a revoked seat and this device's own alert as a halt. The replay says how many calls are undecided.

**Test.** `TestAGroupThatGetsNoAnswersSaysSoAndAStolenWitnessStaysOut`, in a browser.

**Cost.** The page reads the view for each group.
