# console-editor-shifts-line-ends: the console's editor changed the ends of lines that were not touched

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [console-editor-drops-returns](console-editor-drops-returns.md), on real processes.

**How it showed.** A line was typed at the start of a text with both CRLF and LF. A later line lost its CR.

**Cause.** The n-th line of the new text got the n-th end of the old one, so adding or removing a line shifted all that followed.

**Fix.** The editor follows each edit, and adds or removes only the line ends within it. A new line ends as the one in which it was typed did.

**Test.** `TestTheEditorKeepsTheEndOfEachLineThatIsLeftAlone`, in e2e/console.

**Cost.** A line that is deleted and then pasted back, or brought back by undo, counts as new.

**Attempts to break it.** An independent check made up to three random edits in each of 25 texts with CRLF and LF, and no untouched line's end changed. Deleting all that stands between a lone CR and an LF leaves both, which then read as one break. Undo and dragging were not tried.
