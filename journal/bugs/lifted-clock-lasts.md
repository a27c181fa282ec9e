# lifted-clock-lasts: a row that an honest device wrote after a thief's fast clock keeps that time after the revocation

**Status:** open.

**How it showed.** A thief writes a row at the greatest time, and an honest device writes it before the revocation. From then on every write to that row has the greatest time,
so concurrent ones are ordered by depth, and a recount erases a later addition from a phone that is offline.

**Cause.** The honest write is lifted to the thief's time in order to beat it. It stays live, and later writes must follow it in turn.

**What was tried.** Lifting only to live writes cures the case in which nobody wrote before the revocation ([cancelled-clock-lasts](cancelled-clock-lasts.md)).
The rest needs a lift that lapses with the write that caused it. That was only reasoned about: a write's place in the order would then change with verdicts, and with it the place of every later write to the row,
whereas a row's history, its registers and the index of its chunks all rest on places that never change.

**Test.** `TestBugAThiefsClockOutlastsItThroughAnHonestWrite` in bug_lifted_clock_lasts_test.go, which is expected to fail.
