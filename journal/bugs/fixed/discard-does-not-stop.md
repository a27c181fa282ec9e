# discard-does-not-stop: discarding the console's dialog did not stop a forced handover

**Status:** fixed.

**Found by** an independent check of the console.

**How it showed.** The term began ten seconds later.

**Cause.** The request did not get the dialog's signal.

**Fix.** Closing the dialog ends the request, and the replica withdraws the handover.

**Test.** `TestAHandoverStopsWhenItsDialogIsDiscarded`, in a browser.

**Cost.** None.
