# browser-loses-saved-writes: unless the app asked for lasting storage, a browser could evict the key and unsent writes

**Status:** fixed.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** docs/browser.md left it to the app to call `persist`. No eviction was provoked.

**Cause.** A site's storage may be evicted by default, and the replica did not ask for more.

**Fix.** A page asks by itself at its first call that stores anything, such as a join or a write. The call does not wait for the answer, which in some browsers is a person's.

**Test.** `TestAJoinAndAWriteAskForLastingStorage` in e2e/browser. It shows that the page asks, and not that a browser agrees.

**Cost.** Firefox prompts its user.

**What else was considered.** A browser may refuse, as Chromium does for a site that is little used and not installed. An eviction is then the loss of the device's disk, which no page can prevent, and `persist()` tells the app of the risk. Refusing writes until the browser agrees would stop offline work on most first visits. No interface lets a page flush the browser's own index of files, so a loss of power stays untested.

**An independent try at breaking it.** With a request for lasting storage that was never answered, `putValue` and `importOps` each asked once and succeeded, and a query did not ask. No eviction was provoked.
