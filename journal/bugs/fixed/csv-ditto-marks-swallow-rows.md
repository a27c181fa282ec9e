# csv-ditto-marks-swallow-rows: two lone quotes in a CSV file swallow the rows between them

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** Five rows with two ditto marks became three, with no note.

**Cause.** RFC 4180 reads all between two quotes as one field.

**Fix.** If each line of such a record is as wide as the header, two lone quotes are refused. Any other quoted field of that shape gets a note, since a spreadsheet can really write one. A later header in another order is refused.

**Cost.** None.

**Test.** `TestADoubtfulFileIsRefusedWithItsLineAndCause` in internal/transfer.

**An independent try at breaking it.** Marks in the last column were refused; a blank or short line between two marks still swallows a row.
