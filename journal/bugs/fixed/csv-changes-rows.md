# csv-changes-rows: the CSV import changed line ends, and dropped empty rows

**Status:** fixed.

**How it showed.** CR LF inside a quoted field was saved as LF, and the rows of a one-column file whose field was empty were left out. No problem was
reported.

**Cause.** The reader of `encoding/csv` does both.

**Fix.** A small reader of our own keeps a field's bytes (internal/node/csv.go). In a file of one column, an empty line is a row.

**Test.** `TestCSVIsImportedAsItIsWritten` in rowfiles_test.go. Without the fix it gets the changed text, and two rows of three. The first
reproduction now passes.

**Cost.** A stray empty line at the end of a one-column file is now a row, as it is for `sqlite3`.

**Attempts to break it.** An independent check ran CR LF inside and outside quotes, a stray CR, an empty quoted field, line ends of CR
alone, and broken quotes. Each is kept as written, or refused.
