# carried-leftovers: a new policy that forbids over 16,384 cancelled writes builds on them

**Status:** open.

**How it showed.** With 16,385 cancelled reports that a new policy forbids, all of them joined the history. The promise is that no honest write builds on what its device knows to be cancelled.

**Cause.** A policy change must spare such writes, or [a withdrawal loses them](unmarked-leftovers.md). It can list 16,384, and fewer beside thousands of marks. It marks the rest or names them as parents. Such a proposal can be reviewed only at a replica that holds them. What it cannot carry either (a suspended chain in the root, a fifth branch, more than 512 chains there) is lost to a withdrawal, and the dry run warns of that.

**Fix.** The list was built, and cures the smaller cases. One operation cannot do more: every replica must tell from it alone which writes are spared, and that takes an id for each. Sparing a chain up to a seq is short, but spares whatever the key signs later in those places. A refusal would let a thief block policy changes for good. Several changes in a row could list any number, but each needs the founders' signatures, and that was not built. The carrying is bounded by what the drafter's replica already held, and only the founders can set it off.

**Test.** `TestBugAPolicyBuildsOnNoCancelledWorkHoweverMuchThereIs` in internal/core/ledger/bug_carried_leftovers_test.go, which is expected to fail. `TestAPolicySparesMoreLeftoversThanItCanList` shows that they are not lost.

**Cost.** None known.

**Attempts to break it.** None yet.
