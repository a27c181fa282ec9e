# csv-round-trip-changes-types: importing what `sql --format csv` printed turns texts into numbers in columns with no type

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** The key '10115' got a twin 10115.

**Cause.** The text and the number were printed alike.

**Fix.** Such a text is printed in quotes, and a quoted field stays a text in a column with no type, unless the file quotes its header too. That also lets an export whose last key is `Total` import.

**Cost.** The printed CSV has more quotes.

**Test.** `TestAPrintedTextImportsAsThatText` in internal/transfer. `TestAValueIsStoredAsItsTypeOrRefused` now quotes its header as it does its values.

**An independent try at breaking it.** numbers, blobs and texts that look like them came back; a first column named total now loses a row of NULLs.
