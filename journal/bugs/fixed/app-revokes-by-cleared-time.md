# app-revokes-by-cleared-time: the volunteers' app revoked by a time that had been cleared from its form

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** A coordinator ticked the last honest change, entered a time, and cleared it. The form showed the tick, and the revocation went by the time and cancelled that change.

**Cause.** The form's fields kept their own state, and an empty time was ignored.

**Fix.** The form shows either a tick or a time, from the state that makes the cut. With neither, nothing can be revoked.

**Test.** `TestTheAppSendsNoTimeThatHasBeenCleared`, in e2e/field.

**Cost.** None known.

**Attempts to break it.** An independent check ticked, entered a time, cleared it and ticked again, and also ticked over a time, in a browser. With neither the button was off, and the ticked change stayed live.
