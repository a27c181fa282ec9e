# console-editor-changes-values: the console's editor dropped line breaks, and added 1 for 1e3

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** An edit of a text in a column that is not `TEXT` removed its line breaks. `1e3` in a counter's field added 1.

**Cause.** Only `TEXT` columns had a text area, and a cast from text to an integer stops at the "e".

**Fix.** Any value with a line break gets a text area, and the amount is read as a number first.

**Test.** `TestTheEditorKeepsLineBreaksAndReadsExponents`, in e2e/console.

**Cost.** None known.

**Attempts to break it.** An independent check added 1e3, -1.5e2 and 2^53 + 1 in a browser, and each was exact; 1e30 was not saved. Line feeds were kept, but an edit turned a text's CRLF and CR line ends into line feeds.
