# failed-grant-lets-stranger-read: a key whose grant was never saved read the database while the failing fsync lasted

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [failed-save-decides-access](failed-save-decides-access.md), on real processes.

**How it showed.** Each fsync of a hub took 0.7 s and failed. A grant to a stranger was retried, and failed each time. The stranger linked meanwhile, and afterwards held the founder's rows, with no grant anywhere.

**Cause.** The engine runs while a save waits for the disk, and the ledger said who may read by what was staged. Judging the link again after the failure could not take back what had been sent.

**Fix.** While a grant, a withdrawal or a revocation that began on this device is staged, `AccessBy` counts only the grants that were also live at the last save, whether the peer holds them or shows credentials made under them.
Links are judged again when the save ends. A peer's staged operations still count at once, since they exist whatever becomes of the save.

**Test.** `TestNobodyMayReadByAnOperationThatIsStillBeingSaved` in internal/core/ledger/access_test.go. Without the fix each case fails with "the key may read before the save has ended".

**Cost.** A key that links during the fsync of its own grant is refused, and is then told to ask again.

**Attempts to break it.** An independent check made each fsync slow and fail under a wider grant, a grant for every scope, a withdrawal and a join, and asked for an export meanwhile. Nothing leaked, and a grant whose slow fsync succeeded let its key read.
