# thiefs-company-fakes-cause: five stolen keys, or 256 planted children, make two honest inserts end one another

**Status:** fixed.

**How it showed.** An independent check attacked [long-history-fakes-cause](long-history-fakes-cause.md). Thieves plant a row under a shelter that has closed and opened again. Two honest devices enter that row apart, one of them while it holds the thieves' live writes.
After the revocations, deliveries of 500 and 20 show as 20, or the earlier task's assignment stays hidden. With four keys, or 255 children, the rows are right.

**Cause.** A cause said that the old row had a live write or child, by naming one write of each author. With over four authors, or 256 children, the writer assumed that one was honest, and the cause then held for good.

**Fix.** A cause no longer says whether the old row has anything to inherit. It need not, since an insert ends only what it has seen, and ending what thieves planted harms nobody. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestConcurrentInsertsAddUpHoweverManyKeysPlantedTheRow` and `TestConcurrentInsertsKeepTheirChildrenHoweverManyAThiefPlanted` in retyping_test.go. Without the fix the first gives 20 for 520, and the second no assignment.

**Cost.** The format of a change, as that page says.

**Attempts to break it.** An independent check read each bound on a cause for one that makes it hold too often, and ran the one that it found: [padded-cause-outlasts-thief](padded-cause-outlasts-thief.md).
By reading, a cause is also taken as certain under more than 10,000 hidden ancestors. That was not run.
