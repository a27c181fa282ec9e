# generated-not-null: a generated column that is NOT NULL read NULL

**Status:** fixed.

**How it showed.** It did after two concurrent updates that each passed, after `ON DELETE SET NULL`, and after it was added over a row that gave it no value.

**Cause.** Only the writer's SQLite enforced it. It tied no cell, and was no part of validity.

**Fix.** It is compiled as a `CHECK (column IS NOT NULL)` that is not spelt by itself, with that construct's rules. `abs` of the least INTEGER now fails in the
evaluator, as it does in SQLite, where the column would be NULL.

**Test.** `TestAGeneratedColumnThatIsNotNullNeverReadsNull` in fold_test.go. Without the fix it finds NULL in the column, and the two schemas accepted. Both
first reproductions now pass.

**Cost.** Validity has changed. Such a column cannot be added over old columns, read a counter or a `SET NULL` key, or call a function that only SQLite
computes.

**Attempts to break it.** An independent check forged rows on which the total functions give up, and broke it three ways:
[bounded-not-null](bounded-not-null.md).
