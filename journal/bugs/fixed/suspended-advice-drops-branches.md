# suspended-advice-drops-branches: the advice for a suspended key kept one honest branch, with no word of the others

**Status:** fixed.

**Found by.** An independent check of restores.

**How it showed.** A phone was restored five times, which suspended its key. The alert's command kept one branch, and left three acknowledged writes cancelled.

**Cause.** A dry run lists only what changes, and those branches were cancelled already.

**Fix.** The alert names the branches. `keep_through` is refused if it leaves out a branch that it had room for, and that does not follow a named operation. `cancel_unordered` goes ahead. Every other cut that brings work back lists the branches that stay cancelled.

**Test.** `TestACutThatLeavesOutASuspendedKeysOtherBranchesMustBeConfirmed` in internal/testing/acceptance/members.

**Cost.** The revocation of a thief who has forked before the last honest operation takes `--cancel-unordered`.
