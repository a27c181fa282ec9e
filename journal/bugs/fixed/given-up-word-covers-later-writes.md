# given-up-word-covers-later-writes: one `--give-up-lost-work` made later delayed writes `lost_write`

**Status:** fixed.

**Found by.** An independent try at breaking [the fix for unknown groups](session-stuck-on-unknown-group.md).

**How it showed.** A phone was given the word, synced, and lost its link again. A client's later write was then told as lost.

**Cause.** The word held for the rest of the run.

**Fix.** The word ends in each partition once the replica is synced there.

**Test.** `TestTheOwnersWordDoesNotCoverALaterAbsence` in internal/testing/acceptance/groups.

**Cost.** None.
