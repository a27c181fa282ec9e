# app-hides-second-cancellation: the volunteers' app did not tell of a write's second cancellation

**Status:** fixed.

**Found by.** An independent check of the clients and the apps, on real processes.

**How it showed.** A write was cancelled, and its notice dismissed. The revocation was withdrawn, and a second one cancelled the write again, with no notice.

**Cause.** Both notices have one id, and the revival did not take it off the list of those dismissed.

**Fix.** It does now.

**Test.** `TestTheAppTellsOfAWriteThatIsCancelledASecondTime`, in e2e/field.

**Cost.** None. If the app is closed from before the revival until after the second cancellation, it tells of neither, and what it last said is true.

**Attempts to break it.** An independent check cancelled and revived one write three times, with reloads. Each cancellation was told, and stayed away once it was dismissed.
