# move-undoes-tighter-cut: a revoker who moved its own cut undid another revoker's tighter one

**Status:** fixed.

**Found by.** Reading the planner, and then the seeded search.

**How it showed.** Two devices revoked a key, with different cuts. The one with the looser cut moved it, as to confirm a disputed cut, and the work that the other had cancelled came back.

**Cause.** A move withdrew every standing revocation of the grants.

**Fix.** A device that has a standing revocation of its own leaves another's standing if that keeps less than the new cut, and says how to withdraw it. A device with none still replaces all, and warns if there were several.

**Test.** `TestHonestWorkIsCancelledOnlyWhenSomeoneAsksForThat`, in internal/core/ledger, a seeded search of revocations, moves and late proposals by revokers who hear only some groups.

**Cost.** To overrule the other revoker takes a second command.

**An independent try at breaking it.** With cuts across two groups, the tighter held through two moves; a move to `--keep-none` withdraws it, and says so, and a move back then revives everything.
