# csv-fixes-miss-neighbours: seven CSV files are misread with no note

**Status:** fixed.

**Found by.** An independent try at breaking the fix of each CSV bug.

**How it showed.** Twins through a column's default, a blank line between ditto marks, a second header with spaces or a byte order mark, and 19 digits in a `REAL`. A printed header `total` was quoted, which the fix of csv-round-trip-changes-types had caused.

**Cause.** Each check was narrower than the reading that it guards.

**Fix.** Twins count constant defaults, only a record's first and last lines need look like rows, a later header is matched as the first is, digits are compared for the column's type, and a header is quoted only where CSV needs it.

**Cost.** None.

**Test.** Further cases in the tests of internal/transfer.
