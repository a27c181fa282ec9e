# unique-inner-collate: on one device, an insert silently hid another row

**Status:** fixed.

**How it showed.** Under `UNIQUE (first || ' ' || last COLLATE NOCASE)`, a second insert that differed only in case succeeded, and the first row vanished.

**Cause.** The evaluator took a collation from anywhere inside the expression, as a comparison does. SQLite's index takes one only from a column or from the
outermost `COLLATE`.

**Fix.** `indexCollation` follows SQLite.

**Test.** `TestAnIndexComparesByTheCollationThatSQLiteDoes` in fold_test.go. It fails without the fix with `got [[2]], want [[1]]`. The first reproduction now
passes.

**Cost.** Which rows show under such an index has changed.

**Attempts to break it.** An independent check read `indexCollation`, and ran 2,400 further seeds of the search of full contents, and 200 more
with speculations and past views added, which all passed. It has collations inside expressions.
