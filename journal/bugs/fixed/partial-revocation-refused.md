# partial-revocation-refused: a partial revocation is refused if the device still holds a grant from a group that it has left out

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations and to [promoted-writer-barred](promoted-writer-barred.md), on real processes.

**How it showed.** A lead that had followed every group restarted with `--follow north`. A volunteer had grants from the north and the south. `revoke --partial` failed, since the device does not follow the south, and the thief went on writing in the north.

**Cause.** The plan had a revocation for the southern grant, which the device cannot write. That failed the whole plan.

**Fix.** A grant that was made where the device cannot write is out of its reach. The plan is refused unless it may be partial, and then names that group in its warning.

**Test.** `TestAPartialRevocationPassesOverTheGrantsInGroupsThatAreLeftOut` in internal/core/ledger/revoke_test.go fails without the fix.

**Cost.** None.

**Attempts to break it.** An independent check had a narrowed lead revoke keys with grants in both groups, in the left-out one alone, and in that one and `*`, and the founder end the rest. Each was refused or warned of as it should be, and no kept write was lost.
