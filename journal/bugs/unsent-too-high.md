# unsent-too-high: `unsent` in `tidewatch_contacts` can be one or two too high

**Status:** open.

**Found by** a review of the known faults of contacts.

**How it shows.** A phone makes 40 writes offline, and then meets its hub on a slow link. Until the first writes arrive, the hub says that 41 are unsent. The excess was also one with 3 writes and with 600. An excess of two has been reported, and the test does not show that.

**Cause.** `unsent` is what remains of the link's list, by `List.Remaining` in internal/sync/fetch. That counts the list's entries and the sender's claimed backlog, not the operations that the hub lacks. Which entry is the extra one has not been traced.

**Why it is open.** No fix has been tried. Nothing is decided by the number, and it falls to 0 once the phone has synced.

**Test.** `TestBugUnsentIsMoreThanThePhoneHasWritten` in internal/testing/acceptance/members.
