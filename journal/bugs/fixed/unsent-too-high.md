# unsent-too-high: `unsent` in `tidewatch_contacts` was one or two too high

**Status:** fixed.

**Found by** a review of the known faults of contacts.

**How it showed.** A phone made 40 writes offline, and then met its hub on a slow link. Until the first writes arrived, the hub said that 41 were unsent.

**Cause.** A backlog ends with the sender's heads, one or more for each partition, which the reader mostly has. `unsent` counted every entry from the first missing one on.

**Fix.** It counts the entries that are not settled. That looks at the open entries of a list, when the book is read or saved or a link ends. Beyond the 4,096 or more entries that have come, the number is still the sender's estimate.

**Test.** `TestUnsentIsWhatThePhoneHasWritten` in internal/testing/acceptance/members.
