# failing-tab-keeps-replica: a tab that could not start the Worker kept the replica from the tabs that could

**Status:** fixed.

**Found by.** An independent check of the replica in a browser, in Chromium.

**How it showed.** After the site had moved its engine, a reloaded tab's calls failed for as long as a forgotten tab was open.

**Cause.** A tab tried again inside the replica's lock.

**Fix.** A tab holds the lock for one Worker's life, and then queues again.

**Test.** `TestATabThatCannotStartTheWorkerLeavesTheReplicaToAnother` in e2e/browser.

**An independent try at breaking it.** Three tabs with no engine came first; a fourth saved writes, also after a reload.
