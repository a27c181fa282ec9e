# editor-overwrites-newer-value: the console's editor replaced a value that had changed since it opened

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** A note was saved on a phone while the editor showed the old one. Saving the editor replaced it, and nobody was told.

**Cause.** The replica had seen the newer note, so the edit was no concurrent write. Only the person had not seen it.

**Fix.** The update finds the row only while each column that it replaces is as shown, compared byte for byte. Otherwise the editor names the new values, and a second Save replaces them. A recount is guarded too. An addition needs no guard.

**Test.** `TestTheEditorReplacesOnlyValuesThatItHasShown`, in e2e/console.

**Cost.** A recount of a counter that keeps changing keeps asking. The SQL box does not ask.

**An independent try at breaking it.** Edited over 12 awkward values, such as large integers, extreme reals, CRLF and NULL; none was falsely refused.
