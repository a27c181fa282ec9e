# reinstated-values-never-fetched: after a revocation was withdrawn, a linked peer never took the values of the device

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** The hub had the rows, and not the photos, until a restart.

**Cause.** The hub began a new session on the same link, and the device answered only the first `Open` of a link.

**Fix.** Every `Open` that is not itself an answer gets one. A session also outlasts a revocation, with no rights.

**Test.** `TestAPeerThatBeginsANewSessionOnItsLinkGetsValues`.

**Cost.** None.

**An independent try at breaking it.** Two revocations and withdrawals, with the revoker killed between; the next photo came in 1 s.
