# old-price: after an allowance is raised, a thief buys puppets at the old price

**Status:** open.

**How it showed.** After the volunteers' allowance had been raised to 100 MB, a stolen coordinator with 512 MB left the raise out of its past, and gave its puppets 12,700 MB.

**Cause.** A grant's price is read in its maker's catalog, and its allowance in its user's.

**Fix.** None yet. Three were worked through on paper, and none was built. Limiting a grant to what was paid for it breaks the promise in schema.md that a raise holds for the grants that exist. Cancelling the grants that are concurrent with a raise would cancel honest enrolments made offline. Raising only the grants that the raise descends from, or marks, would keep both promises, but makes validity depend on a search of the past, and on marks.

**Test.** `TestBugPuppetsGainNothingAfterAnAllowanceIsRaised` in internal/core/ledger/bug_old_price_test.go, which is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.
