# dismissed-count-lands-on-recount: a stranded count that one device dismisses and another applies lands on top of a later recount

**Status:** open.

**Found by** the work on [two-settlers-misorder-stranded-recount](fixed/two-settlers-misorder-stranded-recount.md), which left this case.

**How it shows.** A member adds 900 and then recounts to 50, and both writes are stranded. One device applies the 900. Another, unaware, dismisses the 900 and applies the recount. Both replicas then show 950, though either decision alone gives 50.

**Cause.** An applied recount is placed after only those applications that its device has. The dismissal lets the recount go ahead, and the other device's application outlasts a dismissal that has not seen it.

**Why it is open.** No fix has been tried. Until then, settle one row's conflicts on one device. A new recount mends the count.

**Test.** `TestBugACountThatOneSettlerDismissesAndAnotherAppliesLandsOnALaterRecount` in internal/testing/acceptance/rows.
