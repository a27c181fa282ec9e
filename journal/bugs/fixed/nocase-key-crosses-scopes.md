# nocase-key-crosses-scopes: with `COLLATE NOCASE` on a key's scope column, a member of 'NORTH' hid the rows of 'north'

**Status:** fixed.

**Found by.** An independent check of the core's rules, on real processes.

**How it showed.** A table had `org TEXT COLLATE NOCASE` in its key, and a policy with `has_role('vol', org)`. A volunteer of 'NORTH', apart, inserted ('NORTH', 1) and deleted it. The row ('north', 1) no longer showed on any replica, against P80 and P82.

**Cause.** Scopes are compared letter for letter, and the key by its collation. `requireSoundUnique` refuses that for a declared `UNIQUE`, but never saw the one that a collated key implies.

**Fix.** A policy is invalid if it reads a collated column of the key in the scope of `has_role`, or compares one with `author()` (`requireExactScopes` in internal/core/schema/policy.go). Keys and collations never change, so concurrent versions cannot get round it.

**Test.** `TestAPolicyCannotDecideWhoWritesByACollatedColumnOfTheKey` in internal/core/schema.

**Cost.** Validity has changed. Such a schema must drop the `COLLATE` from that column, also if it has only `has_role('vol', lower(org))`, which was safe.

**Attempts to break it.** An independent check tried `WITH CHECK`, `PARTITION BY`, a collation in the key's list, and 1 beside 1.0, which were all refused. A policy that reserves keys outside `has_role`, as by `k NOT GLOB 'sys.*'`, is still valid, and a member can then hide a reserved row through a `NOCASE` key or a `UNIQUE`. The fix did not cause that. A policy that reserves keys by a pattern was missed: [nocase-key-crosses-patterns](nocase-key-crosses-patterns.md).
