# restored-work-stays-gone: a task that a volunteer had taken stayed gone after her revocation was withdrawn

**Status:** fixed.

**Found by** an independent check of the volunteers' app.

**How it showed.** The app said that her changes were back, and the task had nobody.

**Cause.** An undoing was final.

**Fix.** The call is decided again: see [thiefs-revocation-frees-beds](thiefs-revocation-frees-beds.md).

**Test.** `TestATakenTaskComesBackWithItsVolunteerWhoIsToldOfASecondHolder`, in a browser.

**Cost.** The assignment is a new row, and begins again as accepted. Another volunteer may have taken the task meanwhile.
