# stalled-engine-holds-replica: one stalled download of the engine left every tab without a replica

**Status:** fixed.

**Found by.** An independent check of the fixes to the replica in a browser.

**How it showed.** The site took a request for `tidewatch.wasm` and never answered. No call was answered, although the page had copies of the engine.

**Cause.** A Worker that waits for a download answers its pings, and so kept the lock.

**Fix.** Each download fails after 15 s of silence, and the next Worker starts from the copies or tries the site again.

**Test.** `TestAStalledDownloadOfTheEngineIsGivenUp` in e2e/browser.

**Cost.** A first download that pauses for so long starts again.

**An independent try at breaking it.** The data file stalled in mid-body, and each of the two scripts before its headers; the other tab saved a write within 17 s.
