# confirmation-keeps-old-number: a confirmation gave the number of its preview

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** A revocation said "6 changes undone" when 3 more had arrived. "Make it 10" gave 110 after a delivery of 100, in the app and in the console.

**Cause.** The numbers were read when the question was drawn, and never again.

**Fix.** A recount reads its conflict again on confirming, and asks anew if the number differs. A revocation repeats its dry run just before it signs, and reports that count.

**Test.** `TestARevocationCountsWhatArrivedAfterItsPreview`, in e2e/field, and `TestARecountAsksAgainIfItsNumberHasChanged`, there and in e2e/console.

**Cost.** One more read. A linked thief who does not answer delays the revocation by a second. What arrives between that read and the write is still not in the number.

**Rejected.** Asking again before a theft's revocation too. A thief who kept writing could then never be revoked.

**An independent try at breaking it.** In the app, with groups, a subtraction, an addition and another's recount each arrived while a recount's question was open, and a leaver's write arrived after the revocation's preview; it asked again with the right number, and left the other recount standing.
