# early-copy-passes-for-new: a copy of a folder that was made just after its key passed for a new device

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** The owner copied the folder after `tidewatch id`. The device joined, wrote, and lost its disk. The copy imported the founder's older export, answered without that write, and forked its key.

**Cause.** The copy had `new-key` too. It is what remained of [others-export-restore-answers](others-export-restore-answers.md).

**Fix.** `id` marks the folder in which it makes a key, as other commands do. A copy of that loses `new-key` when it is first used, and is then like any folder in which a key has been put. An app says the same with `Copied`.

**Test.** The last case of internal/cli/testdata/copy.txtar fails without the fix.

**Cost.** Availability: a folder that is copied to its device, or given to another owner, between `id` and its first use counts as one whose key may have been used. After a first join by file it needs a peer or `--accept-old-disk`.

**Attempts to break it.** An independent check copied folders whose keys had been made by `serve` or a failed `join`, or that `status` or `holdings` had opened, and used the copy first with `id`, `status` and `serve`. Each copy waited. The fix caused [staged-folder-loses-new-key](staged-folder-loses-new-key.md), which is milder.
