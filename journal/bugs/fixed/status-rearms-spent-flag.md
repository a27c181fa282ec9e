# status-rearms-spent-flag: a command on a restored folder made a spent `--accept-old-disk` count again

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** `status` ran before the service, which then answered without its own write.

**Cause.** A command counted as a start without the flag.

**Fix.** No command does: see `Options.AsTool`.

**Test.** `TestAnOptionThatIsLeftOnAcceptsNoLaterRestore` in internal/testing/acceptance/catchup.

**An independent try at breaking it.** sync, verify, export, sql and conflicts on the restored folder before the service; the spent flag stayed spent.
