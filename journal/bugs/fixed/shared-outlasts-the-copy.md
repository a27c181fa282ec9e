# shared-outlasts-the-copy: a photo still counted as shared after its hub had evicted it or given it up

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** The hub was restarted with a cache, or for another group. The phone had the only copies, and `sync` ended well.

**Cause.** Nothing took the mark back, and a cache could evict what the hub had said that it keeps.

**Fix.** The audit of sync-leaves-photos-behind takes the mark back. A cache evicts only what was fetched on demand, and hands the rest over.

**Test.** `TestAHubThatGetsACacheKeepsWhatItHadTakenAndSaysThatItMayNot`.

**Cost.** A hub that gets a cache has its room back only after `--erase-after`.

**An independent try at breaking it.** A keeper of 500 values, of either build, was wiped, lost files or got a small quota, and another was revoked; the author noticed each time. It missed truncated files and labels of d1b82ab3 (old-label-stays-shared), and the fix caused leaver-never-syncs-again.
