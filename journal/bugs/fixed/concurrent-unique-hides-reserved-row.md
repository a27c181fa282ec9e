# concurrent-unique-hides-reserved-row: a member can hide a reserved row if a `UNIQUE` and a policy are added concurrently

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open under rules 1, and fixed under rules 2.

**Found by.** An independent check that attacked the fix of [sole-policy-hides-founders-row](sole-policy-hides-founders-row.md), on real processes. That fix left it, and did not cause it.

**How it showed.** One founder added a policy that keeps members from the keys `sys.*`, while another added a unique index on a column outside the key. Both took effect.
A member then hid a founder's row under `sys.`, by giving a row of its own the same value. When the second founder had seen the policy first, the index was refused.

**Cause.** `requireSoundUnique` in internal/core/schema/index.go judges each version by its own past, and nothing checks the merged schema.

**What was tried.** Nothing was built, for lack of time. The merge could do without a `UNIQUE` that leaves out a key column which a concurrent policy reads. That would change which rows show, and so the protocol.

**Fix.** Under rules 2 a merge drops a `UNIQUE` that leaves out a key column which a concurrent policy reads, and the alert `dropped_unique` says so. A raise does the same for a clash from before it. See [merging-schemas.md](../../merging-schemas.md).

**Test.** `TestAMemberCannotHideAReservedRowByAConcurrentUnique` and `TestARaiseDropsAUniqueThatRules1HaveKept` in internal/testing/acceptance/schemas/concurrent_test.go.

**What is still open.** `TestBugUnderRulesOneAConcurrentUniqueHidesAReservedRow` in internal/testing/acceptance/schemas/bug_rules1_test.go is expected to fail. Rules 1 are frozen. Left to try: an alert to the founders, since `migrate` can already find such a `UNIQUE`.
