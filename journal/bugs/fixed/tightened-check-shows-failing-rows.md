# tightened-check-shows-failing-rows: ALTER CHECK was saved over rows that failed the new wording

**Status:** fixed.

**How it showed.** `ALTER CHECK (size < 100) TO (size < 10)` was accepted, and a row with 50 went on showing.

**Cause.** Nothing tried the new wording on the rows.

**Fix.** The founder's device does, and refuses if one fails. For a partitioned table it must follow every group. Rows that it has not heard of are
[late-write-fails-check](late-write-fails-check.md).

**Test.** `TestACheckIsNotTightenedOverARowThatFailsIt` in migration_test.go, and the outside check's story. Without the fix the change is accepted.

**Cost.** `ALTER CHECK` reads the table.

**Attempts to break it.** An independent check added a column with a `CHECK`, and reworded it in the same text so that the default fails. That
was accepted, since only the `CHECK`s of the old schema were tried. That check mended it, which nobody has attacked since, and
`TestANewCheckIsNotRewordedToFailTheDefault` fails without that. A row that a thief has hidden is not tried either, and shows after the revocation. It is now a
case of [late-write-fails-check](late-write-fails-check.md).
