# given-up-loss-returns: after a restart, word of a loss that was given up counts again

**Status:** fixed.

**Found by.** An independent check of the tests, which added a restart to the story of seed 35643 of `TestRandomStories`. It was repeated through the Go library, and not on separate processes.

**How it showed.** A member's file told a hub of a lost write. The hub's owner gave the write up, restarted the hub, and imported the file again. The alert `incomplete` was back in 20 runs of 20, and in none of 20 without the restart.
docs/api.md says that `--give-up-lost-work` forgets "for good". In the floor's story the device holds nothing of the group, and then also refuses a `keep_all` again. Nothing is lost, and no answer is wrong.

**Cause.** `Floor.givenUp` lasted for one run. A link's statement passes the same filter.

**Fix.** The floor saves the latest 4,096 ids that were given up. Word of a loss that names no operation is still given up for one run only, since later word of that kind may be of another loss.

**Cost.** The floor's encoding is version 4, and up to 128 KB longer. Versions 1 to 3 are read.

**Test.** `TestAfterARestartAFileRevivesNoLossThatWasGivenUp` in internal/testing/acceptance/catchup.

**The same mistake elsewhere.** A copy of such a folder forgot the word, and refused every export for the own writes that were stranded in its salvage file. The outside check showed that with seed 27102, once its judge was stricter.
Only new damage now ends the word: `TestWhatWasGivenUpStaysSoInACopyUntilItIsDamaged` in internal/coverage.

**An independent try at breaking it.** Two replicas gave up a loss and were killed, one while its peer still told of the loss; no alert came back.

**An independent try at breaking it.** A kill a second after giving up, then the file and the link of a member who had heard of the loss; no alert came back.
