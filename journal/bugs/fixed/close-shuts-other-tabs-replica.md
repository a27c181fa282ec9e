# close-shuts-other-tabs-replica: one tab's `close()` could shut another tab's replica for good

**Status:** fixed.

**Found by.** An independent check of the replica in a browser, in Chromium.

**How it showed.** A tab closed while its Worker was starting, and was frozen. Every call in the other tab then failed with "the replica is shutting down".

**Cause.** Closing was a call, and a call waits for any tab's Worker.

**Fix.** A tab gives the order straight to its own Worker, and stops that Worker when it has answered.

**Test.** `TestATabClosesOnlyItsOwnWorker` in e2e/browser.

**An independent try at breaking it.** Three of four tabs each called `close()` twice, and one was frozen; the fourth's writes reached the hub.
