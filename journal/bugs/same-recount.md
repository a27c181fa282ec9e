# same-recount: somebody counted 40, and every device showed 44

**Status:** fixed.

**How it showed.** A device held 40 cots, counted 40 and saved that. Another device's earlier addition of 4 survived. So did one that arrived while
the recount's transaction was open, though the operation descended from it.

**Cause.** Any recount to the value that the device held wrote nothing. That was meant for an ORM that saves a whole row back, which must not erase
other devices' additions.

**Fix.** The exception is now only for a statement that saves a row back: one that replaces it, or also sets at least half of its other columns. Every
other recount is written. If a counter that was saved back is changed by something that arrives before the commit, the commit is refused (see
[unseen-overwrite](unseen-overwrite.md)). A statement that sets the whole row and means its unchanged counter as a count is, letter for letter, what
an ORM sends. No rule can serve both, so that one still leaves the counter alone, as docs/schema.md has always promised.

**Test.** `TestARecountCountsEvenIfItConfirmsTheValue` in intent_test.go fails without the fix with "[[44]], want [[40]]". The second case is "a row
saved back" in `TestATransactionIsRefusedIfWhatArrivesClashesWithIt`. The first reproduction's first case now passes. Its second took the commit to
succeed, and now stops at its refusal. The outside check and the benchmarks no longer excuse a recount that writes nothing.

**Cost.** An app that saves back less than half of a row, with a counter in it, now recounts that counter. Such a recount must pass the policies.

**Attempts to break it.** None yet.
