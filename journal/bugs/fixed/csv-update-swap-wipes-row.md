# csv-update-swap-wipes-row: a CSV update that swaps two values of a `UNIQUE ON CONFLICT` column wipes a row

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** With `REPLACE` a row lost its other columns and its count. With `IGNORE` both lines were called unchanged.

**Cause.** The import's own `UPDATE` obeyed the table's clause, which deleted the row that the next line then inserted anew.

**Fix.** The line is refused with its cause. That was first done with `OR ABORT`, which [overruled triggers too](csv-update-overrules-triggers-clause.md).

**Cost.** A swap takes two imports.

**Test.** `TestNoLineSilentlyTakesThePlaceOfARowOfTheFile` in internal/transfer.

**An independent try at breaking it.** A rotation of three rows and a new key were refused; a new line with an empty key still wiped a row (csv-update-keyless-line-wipes-row).
