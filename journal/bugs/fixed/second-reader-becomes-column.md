# second-reader-becomes-column: `ERASABLE TEXT FOR doctor, counsellor` made a column of the second role

**Status:** fixed.

**Found by** an independent check of schemas.

**How it showed.** Counsellors could never read the values.

**Cause.** The comma ends the column, and a bare name is a column of no type.

**Fix.** A founder's device refuses a column with no type and a role's name that follows such a column.

**Test.** `TestASecondReaderIsNotTakenForAColumn`.

**Cost.** None.
