# moved-values-spend-movers-quota: values counted against whoever had moved their rows

**Status:** fixed.

**Found by** an independent check of the operator's tools, on the real program.

**How it showed.** After `replace`, the old phones' photos counted against the inviter. New hubs and the replacement phones refused them as over the quota.

**Cause.** A value's author was taken from the write that names it now. Any change of key, copy or settlement had the same effect.

**Fix.** The author is the first writer of the handle in the value's own group, as the manual says. A value that only another's write names is still never called lost, since anyone can name an erased value again.

**Test.** `TestAValueCountsAgainstItsFirstWriterAfterAnotherHasMovedItsRow`, in internal/testing/acceptance/values.

**Cost.** One more look at the log's index for each named value in a census. Files that are already stored keep their labels.

**An independent try at breaking it.** Cancelled the first write of a handle that another's row still names; a new hub fetched the value and both hubs kept it.
