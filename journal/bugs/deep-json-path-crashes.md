# deep-json-path-crashes: one row under a JSON path of many steps crashed every replica

**Status:** fixed.

**How it showed.** A column had `CHECK (json_valid(x))`, and a generated column followed a path of 999 steps into it. A row of 1,000 nested arrays made the fold
panic with "index out of range".

**Cause.** Under that `CHECK`, a JSON function is SQLite's own. It recurses for each step of the path, and ran off its stack.

**Fix.** A path in a schema may have 64 steps.

**Test.** `TestNoJSONPathExhaustsTheStack` in fold_test.go. Without the fix the long path is accepted.

**Cost.** Validity has changed.

**Attempts to break it.** None yet.
