# editor-sends-numbers-as-text: the console saved an untyped 7 as text

**Status:** fixed.

**How it showed.** In a column with no type, a number that was edited to 7 became the text `'7'`. A row whose untyped key was a REAL, or had 16 digits, could not be edited, and the page said that it had been deleted.

**Cause.** The editor sent every value as text and counted on the column's type to convert it. A column with no type converts nothing.

**Fix.** The console writes exact numbers into JSON digit for digit, so a key goes back as it came. In a column of any type, what spells a number is sent as one, unless it replaces text.

**Test.** `TestTheEditorKeepsNumbersInUntypedColumns` in e2e/console/editor_test.go. It fails without the fix with `cots and cots > 100 are [["7" 1]]`. The first reproduction now passes.

**Cost.** The editor cannot put the text `'7'` into a new or numeric untyped cell. The SQL box can.

**Attempts to break it.** An independent check ran its test, and read the pattern for text that would break the JSON or slip into it. It matches only JSON's own numbers. No new attack was run.
