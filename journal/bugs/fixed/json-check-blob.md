# json-check-blob: a blob passed CHECK (json_valid(x)), showed, and could stop every replica

**Status:** fixed.

**How it showed.** A liar wrote the seven bytes `false` and two spaces as a blob. The row showed, though SQLite's `json_valid` was false of it. If the table
also extracted from the column, every replica stopped.

**Cause.** The evaluator read the blob as text, and SQLite as malformed JSONB. The `CHECK` takes the protection off the column's JSON functions, so that queries
can use their indexes.

**Fix.** The evaluator's JSON functions fail on a blob whose first byte and length fit JSONB's header, unless it begins as an object's text does, which is never
valid JSONB. Other blobs are text to both.

**Test.** `TestACheckOfJSONKeepsOutWhatSQLiteTakesForJSONB` in fold_test.go. It fails without the fix with "the replica has stopped". The first reproduction now
passes.

**Cost.** Validity has changed. A few short JSON texts, such as `[1234]`, no longer pass a JSON rule as blobs. They pass as text.

**Attempts to break it.** An independent check forged blobs of 8 bytes that begin with `{"`, blobs that are not UTF-8, and the blob form of each
text tried for [json-guard-halts](json-guard-halts.md). The fold took them all.
