# asked-for-ever: a liar that answered promptly with rubbish was asked again for ever, in place of an honest peer

**Status:** fixed.

**How it showed.** A stranger filled its link's memory, listed a member's next write, and answered each pull of it with 400 bytes. The replica took no later
operation, for good.

**Cause.** The answer was dropped for want of room, and pulled again from the same link. A link was hedged against only by the age of its oldest pull, and this
one was never late.

**Fix.** Each list times how long its own first missing entry has been left to other links. If that is a second longer than a hedge should take, it counts on no
other link for ten seconds, whatever the others did and however many they are. A dropped copy is charged as waste.

**Test.** `TestALinkThatAnswersPromptlyInVainIsHedged` in internal/testing/sim/isolation_test.go. It fails without the fix with "the victim lacks 21 of the 21
writes". It is the first reproduction, under a new name, and now passes.

**Cost.** Under such an attack, operations are fetched twice.

**Attempts to break it.** An independent check ran the attack with 3 and with 12 liars at once, and the victim had every write ten seconds after the last. The test fails with the hedge switched off.
