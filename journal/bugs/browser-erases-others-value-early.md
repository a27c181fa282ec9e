# browser-erases-others-value-early: a wrong clock and a liar make a browser erase another author's value early

**Status:** open.

**Found by** a review of what [the rule for a value's last copy](../custody-of-values.md) leaves out.

**How it showed.** A keeper with a cache and no uptime, as in a browser, held another author's value whose row was deleted. Its calendar moved a year ahead, and a peer claimed to have run for years. It erased the value before the wait had ended.

**Cause.** This is what is left of [early-erasure](early-erasure.md). With no uptime, `Countdown.Due` in internal/values/erasure bounds a peer's time by the calendar alone. `takesPeersTime` in internal/values/custody.go allows that for others' values.

**What was tried.** No fix has been built.

**Left to try.** Find a third measure that a page can trust, such as the time of the server that it was loaded from. To refuse every peer's time would keep others' personal data in a page for years.

**Test.** `TestBugWithNoUptimeAWrongClockAndALiarEraseNoOthersValueEarly` in internal/values is expected to fail. It has real keepers with modelled links and time, and no real browser.
