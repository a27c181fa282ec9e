# buried-beyond-allowance: a revocation cannot end more cancelled grants than its author's allowance pays for

**Status:** open.

**How it showed.** In a database with groups, a lead made 8,192 grants in the root to a volunteer, and was revoked. The volunteer's coordinator could then never revoke it: "the allowance is spent: this costs 853015 bytes".

**Cause.** Since the fix of [buried-grant](buried-grant.md) a plan names every cancelled grant, and each costs its revoker 200 bytes. A coordinator has 1 MB in the root. Where the allowance does suffice, the thief's grants use it up.

**Fix.** The refusal is mended. A plan that its author cannot pay for ends only the live grants, and warns that someone of higher rank must revoke the key too. If nobody does, and the thief's revocation is withdrawn, the key is a member again. No better plan can cure it: a grant ends only if a revocation names it or cancels its maker, the coordinator does not outrank the lead who made these, and 8,192 names cost 1.6 MB however they are divided.

**What was tried.** The 200 bytes for each revoked grant were taken out of the cost, which is the most that any new price could do. The test below then passes. It fails again once the lead makes 30 operations of 4,096 grants, or 64,000 of one grant each, since the names themselves must be paid for, and a lead has no allowance. So that was not kept: it only moves the threshold, and gives up the bound on the memory that a thief's revocations take.

The second shape also rules out naming a key and an operation once for all the grants that this made to it. No revocation that lists grants or their makers can do, since the list is as long as the thief likes and the allowance is fixed. What is left is a revocation of a key as such, which ends every grant to it that does not descend from the revocation. That would end concurrent grants too, and make each verdict a question of ancestry. It was not built.

**Test.** `TestBugARevocationEndsMoreCancelledGrantsThanItsAuthorCanPayFor` in internal/core/ledger/bug_buried_beyond_allowance_test.go is expected to fail. `TestCancelledGrantsDoNotKeepASuperiorFromEndingTheLiveOnes` in revoke_test.go holds the mended part, and fails without it with the message above.

**Cost.** None known.

**Attempts to break it.** None yet.
