# retyping-wipes-counters: a shelter that was typed in again after a thief's delete kept none of its counts

**Status:** fixed.

**How it showed.** A thief deleted a shelter with 190 people and 400 bottles. It was entered again, and given 2 people and 5 bottles. After the revocation it showed 2 and 5.

**Cause.** The insert's recounts were final, though they were made only because of the delete.

**Fix.** An insert always adds, and a counter starts afresh only while the delete is live, or the cause that stands for its cascade holds. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestCountersComeBackWithARetypedRow` in theft_test.go. It fails without the fix with `got [[2 5]], want [[192 405]]`. The first reproduction now passes.

**Cost.** See [stamps and theft](../../stamps-and-theft.md#what-it-costs).

**Attempts to break it.** An independent check read the fold of counters for any dependence on order, batching or verdicts, and found none. A row with 100,000 forged endings had the right count after the revocation, and after a retyping. The notice of an erased addition had been lost: [retype-recounts-unheard](retype-recounts-unheard.md), now fixed. The searches are in [Stamps and theft](../../stamps-and-theft.md#the-searches).
