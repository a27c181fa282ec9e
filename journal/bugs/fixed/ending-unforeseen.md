# ending-unforeseen: a small operation makes the fold visit any number of children while writes wait

**Status:** fixed.

**How it showed.** An insert of a parent with 50,000 children, which said that the key had been used and ended nothing, was estimated at no rows, and took 160 ms each time on a loaded machine.
So it was neither paced nor applied speculatively. Nor was an operation that a cause awaited, whatever it hid, or a verdict on one that a cause mentions.

**Cause.** The fixes of [reused-key-inherits-children](reused-key-inherits-children.md) and [many-causes-refused](many-causes-refused.md) gave rows new ways to end, and the estimate knew only deletes, moves and an insert's own ends.

**Fix.** The estimate counts the children of every insert, and the rows whose causes mention a new or rejudged operation. A speculation tells those rows that its operation has come.

**Test.** `TestAnEstimateCountsTheChildrenOfARowThatIsEnteredAgain` in internal/store/tables/causes_test.go, which fails without the fix with "is said to visit 0 rows", and
`TestACascadeThatAnAwaitedOperationSetsOffIsAppliedSpeculatively` in internal/node/speculation_test.go, which fails with one speculation too few.

**Cost.** While some cause awaits an operation, each one that is admitted costs a query. The step that adopts such a speculation still reads the children that show, though it writes none.

**Attempts to break it.** An independent check ran [1,000 random histories with groups](../../stamps-and-theft.md#groups), in which two steps of three began a speculation, with an operation folded ahead if one was ready. Those were adopted, discarded, or offered when their operation had not come, with changes of verdict, crashes and past views in between. None left a trace in the rows or the hash. The estimate was only read.
