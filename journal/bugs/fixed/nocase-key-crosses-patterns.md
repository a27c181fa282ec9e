# nocase-key-crosses-patterns: a member could hide a row that a policy reserved by its key

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [nocase-key-crosses-scopes](nocase-key-crosses-scopes.md), on real processes. No fix caused it.

**How it showed.** The policy was `has_role('admin') OR has_role('m') AND k NOT GLOB 'sys.*'`. With `COLLATE NOCASE` on `k`, a member who was apart inserted `'SYS.url'`, and hid `'sys.url'` on every replica, against P80 and P82. With a `UNIQUE` on another column, it hid the row by taking its value.

**Cause.** A key column counted as deciding who may write only inside `has_role`, or in a comparison with `author()`.

**Fix.** Any key column that a policy reads counts, unless its condition binds every writer alike: the table has one policy, which joins that condition to the rest with `AND`, and the condition asks nothing about the author (`scopes` in internal/core/schema/index.go). Each new policy has all of its table's checked again.

**Test.** `TestAKeyThatAPolicyReservesDecidesWhoWrites` in internal/core/schema.

**Cost.** Validity has changed. Some safe schemas are refused too: one that tests a `NOCASE` key only by its collation, and one whose several policies all make the same test of the key, which belongs in a `CHECK`. Each version is judged by its own past, so two founders who each add one of two such policies concurrently are not stopped.

**Attempts to break it.** An independent check tried a generated column, a `CASE` and a second policy added later, which were all refused. A table's only policy does not bind founders, and concurrent policies are not checked: see [sole-policy-hides-founders-row](sole-policy-hides-founders-row.md), whose fix has since removed the exception.
