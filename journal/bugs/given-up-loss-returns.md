# given-up-loss-returns: after a restart, word of a loss that was given up counts again

**Status:** open.

**Found by.** An independent check of the tests, which added a restart to the story of seed 35643 of `TestRandomStories`. It was repeated through the Go library, and not on separate processes.

**How it showed.** A member's file told a hub of a lost write. The hub's owner gave the write up, restarted the hub, and imported the file again. The alert `incomplete` was back in 20 runs of 20, and in none of 20 without the restart.
docs/api.md says that `--give-up-lost-work` forgets "for good". In the floor's story the device holds nothing of the group, and then also refuses a `keep_all` again. Nothing is lost, and no answer is wrong.

**Cause.** `Floor.givenUp` lasts for one run. A link's statement passes the same filter, so a peer that still names the loss probably does the same. That was not tried.

**What was tried.** No fix yet. Left to try: save those ids with the floor, within a bound, which changes its format.

**Test.** `TestBugAfterARestartAFileRevivesALossThatWasGivenUp` in internal/testing/acceptance/catchup/given_up_test.go. `TestAFileRevivesNoLossThatWasGivenUp` is the same without the restart.
