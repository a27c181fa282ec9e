# deep-json-path-crashes: one row under a JSON path of many steps crashed every replica

**Status:** fixed.

**How it showed.** A column had `CHECK (json_valid(x))`, and a generated column followed a path of 999 steps into it. A row of 1,000 nested arrays made the fold
panic with "index out of range".

**Cause.** Under that `CHECK`, a JSON function is SQLite's own. It recurses for each step of the path, and ran off its stack.

**Fix.** A path in a schema may have 64 steps.

**Test.** `TestNoJSONPathExhaustsTheStack` in fold_test.go. Without the fix the long path is accepted.

**Cost.** Validity has changed.

**Attempts to break it.** An independent check tried 999 steps as quoted names, without the `$`, counted from the end, joined with `||`, and in
`json_type`, `json_array_length` and `json_extract`. All were refused. Ten paths of 64 steps in a chain folded rows that are nested 1,000 deep, also on a new
replica and after a restart. A query with the long path fails as too large, and the replica goes on. The test fails with the limit raised.
