# grant-ladder: one live write can carry in any number of branches of a revoked key that can grant

**Status:** open.

**How it showed.** Each of 3,000 branches of a revoked coordinator's key enrols a puppet, and descends from the last puppet's write. An observer's write names the last, and a replica stores
them all. They are valid and cancelled, and change no table. No puppet forks, and each branch has an allowance to itself.

**Cause.** The operation that made a grant is exempt from the parent rule, as a parent of one that uses the grant. So no operation in the ladder has a parent to which the rule applies.

**Fix.** None. No quota can help, since an honest replica may build on such a write, and all must then take it. The exemption cannot simply go: a device that was enrolled within a cut must be able to write,
however many branches of its granter's key are in its past. A rule that tells the two apart was not found.

**Test.** `TestBugGrantsLetOneWriteCarryInAnyNumberOfBranches` in internal/testing/liar/bug_grant_ladder_test.go is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.
