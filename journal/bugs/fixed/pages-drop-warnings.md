# pages-drop-warnings: the console and the volunteers' app dropped the warnings of saved writes

**Status:** fixed.

**Found by.** An independent check of the clients and the apps, by reading. The tests below confirmed it in a browser.

**How it showed.** A top-up or a replacement left out a role that another member had given, and neither page said so. The console's editor and SQL box did not say that a count had been taken for no recount.

**Cause.** Only the warnings of dry runs were shown.

**Fix.** Those calls' own warnings are shown too.

**Test.** `TestTheEditorAndTheSQLBoxShowAWritesWarning` and `TestATopUpAndAReplacementSayWhatTheyLeaveOut`, in e2e/console, and `TestTheAppSaysWhatATopUpAndAReplacementLeaveOut`, in e2e/field.

**Cost.** A revocation's warning can show twice: in its preview, and afterwards.

**Attempts to break it.** An independent check made four replacements in the app that each left out a role, and each showed its warning. The console was not tried.
