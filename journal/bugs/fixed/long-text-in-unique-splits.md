# long-text-in-unique-splits: a long text under a partial UNIQUE left different rows under one state hash

**Status:** fixed.

**How it showed.** Two honest devices each inserted a text for which the index's `WHERE` builds more than 1 MiB. Each replica then lacked one of the rows, and
did not list it as hidden.

**Cause.** The evaluator fails there, and `Unique.Value` took that for having no value. SQLite indexed the rows, and `OR REPLACE` deleted one.

**Fix.** A change for which a `UNIQUE` fails is invalid, with an error that says why. A row that was written without knowing of the index has a value that
nobody claims, so it is hidden and listed, like any other that such a write gives a value. SQLite deletes nothing: see
[unique-substr-splits](unique-substr-splits.md).

**Test.** `TestARowForWhichAUniqueCannotBeComputedDoesNotShow` in fold_test.go, with an honest writer, a liar and an offline device. It fails without the fix
with `got [[2] [5]], want [[1]]`. The first reproduction now passes, and skips its two long cases since the writer refuses them.

**Cost.** Validity has changed. A `UNIQUE` that has `||` or `replace` is evaluated once more for each change.

**Attempts to break it.** An independent check only read `failsOn` and the claims, and found nothing.
