# next-grant-taken-for-first: a stranger's grant took the place of a first grant that was cancelled

**Status:** fixed.

**Found by.** An independent reading of how grants are accepted.

**How it showed.** A device that had no ticket lost its first grant with its granter. It then used a planted grant without being asked, and that work fell with the planter.

**Cause.** The first grant was looked for among the live and revoked grants alone.

**Fix.** A grant does not count as the first if the log has an earlier one for the key that is cancelled.

**Test.** `TestAStrangersGrantDoesNotTakeThePlaceOfAFirstThatIsCancelled`, in internal/core/ledger.

**Cost.** Such a device must accept an honest new granter's grant by one command. A founders' grant and a ticket need none.

**An independent try at breaking it.** With groups, a grant planted before, after and beside the first, and with the first revoked; the device used none without `accept`.
