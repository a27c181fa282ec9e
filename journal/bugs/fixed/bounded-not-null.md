# bounded-not-null: a generated NOT NULL column read NULL where the fold bounds what it computes

**Status:** fixed.

**How it showed.** A liar's row was valid, and the column read NULL: under a trim of two long blobs, under a JSON result of over 512 KiB, and for a long text
once other generated columns had shrunk its share of memory.

**Cause.** The evaluator judged the `NOT NULL` by SQLite's functions, while the column is computed by the total forms, which give up sooner.

**Fix.** Within a generated column the evaluator fails where those do. Columns that a `CHECK` or a `NOT NULL` rests on take their shares of memory first, and a
founder's device refuses one that would need a bound. What remained was [merged-budget-breaks-not-null](merged-budget-breaks-not-null.md).

**Test.** `TestNoBoundOnAGeneratedColumnBreaksItsNotNull` in fold_test.go. Without the fix it finds NULL in the column, and the schemas accepted.

**Cost.** Validity has changed. A generated column that could take over 16 MiB for one row cannot be `NOT NULL` or in a `CHECK`.

**Attempts to break it.** An independent check put eleven expressions, among them `instr`, the trims, `replace`, `abs` and `json_type`, behind a
second generated column that is `NOT NULL`. Each was given nine forged rows, with blobs that are not UTF-8 or hold NULs, texts of 400 KB, and the least INTEGER.
No row showed NULL. A `UNIQUE` on a generated trim is refused. The sharing of the budget was only read.
