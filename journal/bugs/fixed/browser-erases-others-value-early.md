# browser-erases-others-value-early: a wrong clock and a liar make a browser erase another author's value early

**Status:** fixed.

**Found by** a review of what [the rule for a value's last copy](../../custody-of-values.md) leaves out.

**How it showed.** A keeper with a cache and no uptime, as in a browser, held another author's value whose row was deleted. Its calendar moved a year ahead, and a peer claimed to have run for years. It erased the value before the wait had ended.

**Cause.** This is what is left of [early-erasure](early-erasure.md). With no uptime, `Countdown.Due` in internal/values/erasure bounds a peer's time by the calendar alone. `takesPeersTime` in internal/values/custody.go allows that for others' values.

**Fix.** In a browser, the clock of the page's site takes the place of the uptime. A peer's time counts only as far as the `Date` of the site's answers has moved during the wait.
The page already trusts that site for its code. With no answer, only running time counts.

**Test.** `TestWithNoUptimeAWrongClockAndALiarEraseNoOthersValueEarly` and `TestAPageThatIsMostlyClosedErasesOthersValuesByItsHubsAndItsSitesTime`, in internal/values.
`TestABrowserNotesItsSitesTimeWhileAValueWaits` has a real browser. The model of erasure now also has a browser with both a wrong clock and a liar.

**Cost.** While a value waits and a peer is linked, each sweep makes a `HEAD` request for the Worker's script: about one a minute.

**Rejected.** Refusing every peer's time. A page that is open for ten minutes a day would keep others' personal data for over five years.
