# appoint-cancels-witnessed-answers: after the appointer was revoked, a plain `appoint` cancelled every decision of its term

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** A task changed hands. Until then, no device had an alert.

**Cause.** With the term cancelled, nothing accounted for its decisions, and nobody was asked to stop.

**Fix.** A cancelled term still says who must stop and whose decisions stand, unless its decider's grant is cancelled too. Its pair raises the alert. See [the rule](../../answers-stand.md).

**Test.** `TestTheAnswersOfACancelledTermStand`.

**Cost.** A device with the deciders' role or a higher one reads each cancelled operation once after it starts.
