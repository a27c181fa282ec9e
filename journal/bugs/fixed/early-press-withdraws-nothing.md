# early-press-withdraws-nothing: the app's button that lets a phone back in can do nothing

**Status:** fixed.

**How it showed.** `TestTheAppAsksAboutChangesThatArrivedAfterTheTheft` failed once in two runs on a busy machine. After the press the phone was still revoked, and no error showed.

**Cause.** Found by reading, and not reproduced. The button withdraws the revocations that a live query lists, and that list is empty until the query has answered.

**Fix.** The button is disabled while the list is empty.

**Test.** That one, in e2e/field. It does not force the race.

**Cost.** None.
