# sole-policy-hides-founders-row: a member can hide a row that the table's only policy leaves to founders

**Status:** open.

**Found by.** A tester who attacked the fix of [nocase-key-crosses-patterns](nocase-key-crosses-patterns.md), on real processes. That fix left it, and did not cause it.

**How it showed.** The only policy is `has_role('m') AND k NOT GLOB 'sys.*'`, and a founder writes `'sys.url'`. With `COLLATE NOCASE` on `k`, a member who is apart inserts `'SYS.url'`, and hides that row on every replica, against P80 and P82.
With a `UNIQUE` on another column, it hides the row by taking its value. It can also hide an admin's row if two founders have concurrently added one policy each, for members and for admins.

**Cause.** `scopes` in internal/core/schema/index.go takes a condition of a table's only policy to bind every writer alike. No policy binds a founder.

**What was tried.** Nothing was built. Without that exception such schemas would be refused, and so would those whose policy only checks the form of a key, which can be a `CHECK`. That would not stop the concurrent policies.

**Test.** `TestBugAMemberCannotHideARowThatOnlyAFounderMayWrite` in bug_sole_policy_hides_row_test.go, which is expected to fail.
