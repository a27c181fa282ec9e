# draft-lost-on-tap: a tap outside a sheet, or Back, discarded what had been typed

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** A note that had been typed and not saved was gone. The console's dialogs did the same on Escape or a click outside.

**Cause.** No way of closing a sheet looked at its forms.

**Fix.** Every way out of the app's sheet goes through one function, which asks if a field has been changed. Where the browser has closed the dialog already, it is opened again. The console's dialog asks on Escape and on a click outside.

**Test.** `TestASheetAsksBeforeItDiscardsWhatWasTyped`, in e2e/field, and `TestADialogAsksBeforeAStrayClickDiscardsWhatWasTyped`, in e2e/console.

**Cost.** One more tap to discard a draft. A reload of the page still discards it.

**An independent try at breaking it.** Went back twice with a draft, and deleted its shelter elsewhere; each Back asked first, but the deletion discarded the draft.
