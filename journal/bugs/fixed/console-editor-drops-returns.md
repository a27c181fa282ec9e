# console-editor-drops-returns: the console's editor turned a text's CRLF into LF

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [console-editor-changes-values](console-editor-changes-values.md), on real processes. That fix missed this case.

**How it showed.** One character was added, and every line end had changed.

**Cause.** A text area normalises line ends.

**Fix.** The edited text gets the old one's line ends, in order.

**Test.** `TestTheEditorKeepsLineBreaksAndReadsExponents`, in e2e/console.

**Cost.** None.

**Attempts to break it.** In a text with mixed line ends, adding a line moved them by one: [console-editor-shifts-line-ends](console-editor-shifts-line-ends.md), which replaced this fix.
