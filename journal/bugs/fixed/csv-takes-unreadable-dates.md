# csv-takes-unreadable-dates: a CSV import saves dates that SQL reads as NULL or as another century

**Status:** fixed.

**Found by.** An independent check of imports, at d1b82ab3.

**How it showed.** `2027-01-31 02:05 PM`, `2027-31-01` and `02012027` were saved with no note.

**Cause.** The pattern checked no ranges and ended in a wildcard, and any large number passed for a Unix time.

**Fix.** The whole field must be a form that SQLite reads, on a day that exists. Milliseconds are kept as they are, with a note, since apps store those and their own exports must import. Likewise refused are a whole number that would lose digits, `1.200` between semicolons where no number shows the decimal mark, and a last line `Total:`.

**Cost.** More refusals.

**Test.** `TestAValueIsStoredAsItsTypeOrRefused` and `TestADoubtfulFileIsRefusedWithItsLineAndCause` in internal/transfer.

**An independent try at breaking it.** Seventeen more spellings; `24:30` was saved and read as NULL, and `2012027` as the year 796 (csv-takes-hour-24).
