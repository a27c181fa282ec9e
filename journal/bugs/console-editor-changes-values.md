# console-editor-changes-values: the console's editor dropped line breaks, and added 1 for 1e3

**Status:** fixed.

**Found by.** A tester of the clients, on real processes.

**How it showed.** An edit of a text in a column that is not `TEXT` removed its line breaks. `1e3` in a counter's field added 1.

**Cause.** Only `TEXT` columns had a text area, and a cast from text to an integer stops at the "e".

**Fix.** Any value with a line break gets a text area, and the amount is read as a number first.

**Test.** `TestTheEditorKeepsLineBreaksAndReadsExponents`, in e2e/console.

**Cost.** None known.

**Attempts to break it.** None yet.
