# below-zero-made-up-twice: two offline phones each made up one count below zero

**Status:** fixed.

**How it showed.** A shelter showed -2, since two phones had each counted the last two people out. Two offline phones then each counted ten people in. The shelter showed 22, and nothing was listed.

**Cause.** [The first fix](screens-spoil-entries.md) of a count below zero that swallowed arrivals had the volunteers' app add the missing amount first. Additions are not idempotent, so each phone's counted. The database added up rightly what the app wrote.

**Fix.** The app writes only amounts that a person has entered. An arrival adds what arrived. A headcount or a stock that is below zero says that it needs a recount, and by how much it may be too low. It goes on saying so after arrivals have lifted it, until the volunteer recounts or closes the shelter's sheet. A headcount can be recounted at any time.

**Weighed.** A recount to 0 by the app would wipe the other phone's earlier arrivals. Taking the buttons away until someone has recounted would lose arrivals at a busy door. A second column for the missing amount would need a change of every deployed schema, and would still be a guess: -2 may also mean that two people were never counted in.

**What remains.** A count that nobody recounts stays the sum of what was entered. [Every phone now asks](recount-warning-is-wrong.md) until someone has recounted.

**Test.** `TestTwoPhonesAddOnlyWhatArrivedToACountBelowZero` and `TestACountBelowZeroSwallowsNothingThatArrives` in e2e/field.
