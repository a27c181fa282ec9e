# recount-warning-is-wrong: the volunteers' app stopped asking for a recount too soon, and went on asking too long

**Status:** fixed

**Found by** an independent check of the app in a browser.

**How it showed.** After a count had fallen below zero and been lifted, the warning went when the sheet was opened again. It stayed after another phone's recount.

**Cause.** The lowest value lived only in the state of the open sheet.

**Fix.** The app works it out from the row's history, back to the last recount.

**Test.** `TestAPhoneThatNeverShowedACountBelowZeroAsksForARecount` and `TestTwoPhonesAddOnlyWhatArrivedToACountBelowZero` in e2e/field.

**Cost.** One read of a row's history each time that an open sheet's count changes.
