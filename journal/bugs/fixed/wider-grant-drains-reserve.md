# wider-grant-drains-reserve: the reserve did not pay to revoke everyone after a grant of another scope

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [top-up-drains-first-reserve](top-up-drains-first-reserve.md), on real processes.

**How it showed.** As that bug did, with a grant for every group in place of the top-up. The coordinator could revoke 1,283 of its 1,427 members.

**Cause.** Only grants of one role and scope made up for each other.

**Fix.** A grant makes up for the key's grants of any role whose scopes overlap with its own. A narrow grant still cannot pay for a member that it does not cover. That takes a top-up, or a superior.

**Test.** `TestTheReservePaysToRevokeEveryoneAfterAGrantOfAnotherScope`, in internal/core/ledger.

**Cost.** Such a grant enrols fewer.
