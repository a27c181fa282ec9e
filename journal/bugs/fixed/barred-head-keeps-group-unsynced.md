# barred-head-keeps-group-unsynced: a dropped group stays unsynced once a policy change has cancelled one of its last writes

**Status:** fixed.

**Found by.** An independent check of earlier fixes, on real processes.

**How it showed.** A member dropped the south. A policy change that had not seen the south's last write barred it. The member followed the south again and had every live row, but the south stayed unsynced and `sync` failed. If the barred write was its own, it could not write there. Nothing is lost.

**Cause.** A dropped group waits for its old heads, and no peer offers one that is cancelled. `HasCancelled` in internal/core/ledger/follow.go can tell that of a revocation, but a policy is judged on the write's rows, which are gone. The fixes of [newcomer-syncs-dropped-group](newcomer-syncs-dropped-group.md) and [stale-member-vouches-dropped-group](stale-member-vouches-dropped-group.md) caused this, and the bugs that they cured were worse.

**What was tried before the fix.** To excuse a head after any change of schema was built, and cancelled settled rows (stale-member-vouches-dropped-group). To ask peers for the owed heads by id was only reasoned: it looks sound, but needs a new kind of request in the sync engine. Two ways out were tried on real processes, and neither forks the key: import the folder's `dropped.*.ops` if the write is the device's own, or else a whole export from a member who has it. The refusal of a write now names the first, and docs/groups.md both. `--accept-old-disk` also ends the wait, but the next write forks the key if the barred one was the device's own.

**Fix.** A dropped group's heads are missing entries of [the floor](../../the-floor.md). The replica asks its peers for those by id, and saves them even if they are cancelled.

**Test.** `TestADroppedGroupWhoseLastWriteIsBarredIsSyncedAgain` in internal/testing/acceptance/catchup/refetched_test.go. It failed before the fix.

**An independent try at breaking it.** A policy barred the dropper's last own write, and the dropper was killed; it refused writes with only the policy's author linked, and synced without a fork once the other follower was back.
