# below-zero-made-up-twice: two offline phones each make up one count below zero

**Status:** open.

**How it shows.** A shelter shows -2, since two phones have each counted the last two people out. Two offline phones then each count ten people in. The shelter shows 22, and nothing is listed.

**Cause.** [The fix](screens-spoil-entries.md) of a count below zero that swallowed arrivals has the volunteers' app add the missing amount first. Additions are not idempotent, so each phone's counts. The database adds up rightly what the app wrote.

**Weighed.** A recount to 0 by the app would wipe the other phone's earlier arrivals. Without the making up, the count is too low by the same amount, even with one phone.

**Left to try.** Have the app ask for a headcount before it adds to a count below zero: a person's recount does not add up, and its loser is told. Or keep the amount in a column that is no counter, so that both phones write the same value.

**Test.** `TestBugTwoPhonesMakeUpOneCountBelowZeroOnce` is expected to fail.
