# slow-browser-never-erases: a slow browser, or one with a slow site, did not count the time for which it was closed

**Status:** fixed.

**Found by** reading, after `TestABrowserNotesItsSitesTimeWhileAValueWaits` had failed at a load of 340 on 32 cores. Each cause was then reproduced, but that run does not show which it met.

**How it showed.** The browser never noted its site's time, so only its running time counted towards an erasure (P178).

**Cause.** The site had 2 s to answer. And a sweep was followed by a rest of twenty times its length, so after a first sweep of 3 s, a page that was open for a minute never had another. The first often comes before any link.

**Fix.** The site has 8 s. A rest is never longer than the run had been when its sweep began.

**Test.** `TestABrowserNotesTheTimeOfASiteThatIsSlow`, in e2e/browser, and `TestASlowFirstSweepDoesNotPutOffTheNextForLong`, in internal/values.

**Cost.** A replica whose sweeps are slow makes about three more after each start. A browser whose site is silent may take 8 s to close.
