# hangs-up-before-verdict: a liar who hung up in time was never blamed

**Status:** fixed.

**How it showed.** An observer had 200 cancelled operations stored behind an invalid grant, hung up before the next step, and did so again.

**Cause.** A verdict reached the key's account only through the link, in the next step.

**Fix.** A lie is put on the key's account at once, whether or not the link is still there, and ends the trust in all that key's links. The bound on what is
stored no longer rests on a verdict ([branch-flood](branch-flood.md)).

**Test.** `TestALiarWhoHangsUpBeforeTheVerdictIsBlamed` in internal/testing/liar/carry_test.go. It fails without the fix with "one key has had 800 cancelled
operations stored". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read how a lie reaches the key's account, and ran liars that hang up during a fetch, among others: see [slow-ancestors](slow-ancestors.md). The book forgets an account after 1,024 other keys have connected, and with it the lie. That was only read; the loans are kept apart, and still bound what is stored.
