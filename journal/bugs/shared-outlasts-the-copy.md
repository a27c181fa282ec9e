# shared-outlasts-the-copy: a photo still counted as shared after its hub had evicted it or given it up

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** The hub was restarted with a cache, or for another group. The phone had the only copies, and `sync` ended well.

**Cause.** Nothing took the mark back, and a cache could evict what the hub had said that it keeps.

**Fix.** The audit of sync-leaves-photos-behind takes the mark back. A cache evicts only what was fetched on demand, and hands the rest over.

**Test.** `TestAHubThatGetsACacheKeepsWhatItHadTakenAndSaysThatItMayNot`.

**Cost.** A hub that gets a cache has its room back only after `--erase-after`.
