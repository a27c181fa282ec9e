# thief-chooses-cause: a thief forged an insert's cause, and rows stayed hidden after its revocation

**Status:** fixed.

**How it showed.** A thief hid a shelter's tasks by inserting it again, with its own grant as the cause. A task that was typed in again never regained its assignments.

**Cause.** The honest writer copied the cause that the thief had written, and left the thief's own operation out.

**Fix.** A cause is a conjunction where it has to be. The honest writer names the write that raised the generation, together with that write's cause. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestAForgedCauseHidesNothingAfterTheRevocation` in theft_test.go. It fails without the fix with `got [], want [["t" "vera"]]`. The first reproduction passes, with its forged cause spelt in the new format.

**Cost.** See [stamps and theft](../../stamps-and-theft.md#what-it-costs).

**Attempts to break it.** An independent check read that a forged cause is only ever used together with the verdict on the write that carries it, and ran the judge, whose thieves forge causes. Nothing came of it. The first reproduction no longer compiles, since a cause has another type. The searches are in [Stamps and theft](../../stamps-and-theft.md#the-searches).
