# one-failed-read-lets-wipe-delete-photo: one failed read during a hand-over let `wipe` delete a sound last copy

**Status:** fixed.

**Found by** an independent check of erasable values.

**How it showed.** A read failed once while the keeper fetched the photo. The wipe ended well, and no device had the photo.

**Cause.** The file became a part, and the hand-over struck every part from its list.

**Fix.** The vault tells a damaged copy from a transfer, after a restart by its full length. A damaged copy stays a lasting copy, is read again in each round, and holds up `wipe`, `drop`, `value release` and a revoker's hand-over until a keeper confirms it. See [the rule](../../what-a-wipe-lists.md).

**Test.** `TestNoFailedReadLetsTheLastCopyGo`, `TestADamagedLastCopyHoldsUpAWipeEvenAfterARestart` and the search `TestNoStoryOfFailedReadsLosesALastCopy` in internal/values.

**Cost.** A copy that is really damaged, and that nobody else has, needs `--abandon-values`.
