# head-without-its-grant: a replica never took a new volunteer's grant and writes

**Status:** fixed.

**How it showed.** The grant was made by a coordinator whose device had once been restored. The reader opened the list every few seconds for ever, and passed
over the same write each time.

**Cause.** A list that starts in the wrong place should show that by a head with a missing parent. But a head whose missing parent is its own grant is unwanted,
and the list was then opened again in the same way. By tips, a leftover tip made the reader seem to be ahead on a chain of which the sender had another branch.

**Fix.** A tip is now the last operation of its chain that is no leftover. And a list on which an operation was passed over without its grant is opened again by
*strict* tips, which never let the sender take the reader to be ahead.

**Test.** `TestAHeadWhoseGrantWasLeftOutIsTaken` in internal/testing/sim/opening_test.go. It fails without the fix with "the reader lacks a live grant and a
live write". It is the first reproduction, under a new name, and now passes.

**Cost.** A tip's number now has a meaning. The grant comes three to six seconds late, with the second list. A strict opening names every chain.

**Attempts to break it.** An independent check ran 32 combinations in the simulator: a grant one or two steps below the restored key, few or
many chains, a lost branch that is cancelled or live, one write or 600, and a link that breaks or not. All arrived, but six of those with 600 writes took 32 to
171 s: see [many-heads-without-their-grant](many-heads-without-their-grant.md).
