# sole-policy-hides-founders-row: a member can hide a row that the table's only policy leaves to founders

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [nocase-key-crosses-patterns](nocase-key-crosses-patterns.md), on real processes. That fix left it, and did not cause it.

**How it showed.** The only policy is `has_role('m') AND k NOT GLOB 'sys.*'`, and a founder writes `'sys.url'`. With `COLLATE NOCASE` on `k`, a member who is apart inserts `'SYS.url'`, and hides that row on every replica, against P80 and P82.
With a `UNIQUE` on another column, it hides the row by taking its value. It can also hide an admin's row if two founders have concurrently added one policy each, for members and for admins.

**Cause.** `scopes` in internal/core/schema/index.go takes a condition of a table's only policy to bind every writer alike. No policy binds a founder.

**Fix.** The exception is gone: each key column that any policy reads counts. A policy's verdict no longer depends on the table's other policies, so that also stops the two concurrent ones. The members' policy is refused by itself.

**Test.** `TestATablesOnlyPolicyCannotReserveRowsThatAMemberCouldHide` in migration_test.go, and `TestAKeyThatAPolicyReservesDecidesWhoWrites` in internal/core/schema.

**Cost.** Validity has changed. A sole policy that only tests the form of a key column is refused too, if that column has a `COLLATE` or a `UNIQUE` leaves it out. Such a test belongs in a `CHECK`.

**Attempts to break it.** An independent check founded a database on each SQL file in the tree and on the documents' whole schemas, and none was newly refused. `WITH CHECK (id <> '')` beside a `UNIQUE` column is, as the cost says. A `UNIQUE` that is added concurrently with the policy still gets past the check: [concurrent-unique-hides-reserved-row](concurrent-unique-hides-reserved-row.md).
