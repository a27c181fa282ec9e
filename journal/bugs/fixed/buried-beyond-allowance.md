# buried-beyond-allowance: a revocation cannot end more cancelled grants than its author's allowance pays for

**Status:** fixed, by a refusal. No such revocation can be written.

**How it showed.** In a database with groups, a lead made 8,192 grants in the root to a volunteer, and was revoked. The volunteer's coordinator could then never revoke it: "the allowance is spent: this costs 853015 bytes".

**Cause.** Since the fix of [buried-grant](buried-grant.md) a plan names every cancelled grant, and each costs its revoker 200 bytes. A coordinator has 1 MB in the root. Where the allowance does suffice, the thief's grants use it up.

**Fix.** A plan that its author cannot pay for is refused, saves nothing, and says that someone of higher rank must revoke the key. So one that succeeds has ended all that P86 says. With `partial` it ends the live grants at once, and warns of the rest, so a thief cannot put off a revocation.
The first fix was only that warning, which a script does not read: when the thief's revocation was withdrawn, the key was a member again. No better plan exists: a grant ends only if a revocation names it or cancels its maker, the coordinator does not outrank the lead who made these, and 8,192 names cost 1.6 MB however they are divided.

**What was tried.** The 200 bytes for each revoked grant were taken out of the cost, which is the most that any new price could do. The first reproduction then passes. It fails again once the lead makes 30 operations of 4,096 grants, or 64,000 of one grant each, since the names themselves must be paid for, and a lead has no allowance. So that was not kept: it only moves the threshold, and gives up the bound on the memory that a thief's revocations take.

The second shape also rules out naming a key and an operation once for all the grants that this made to it. No revocation that lists grants or their makers can do, since the list is as long as the thief likes and the allowance is fixed. What is left is a revocation of a key as such, which ends every grant to it that does not descend from the revocation. That would end concurrent grants too, and make each verdict a question of ancestry. It was not built.

**Test.** `TestARevocationThatCannotPayForEveryCancelledGrantIsRefused` in internal/core/ledger/revoke_test.go fails without the fix, since the plan succeeds. `TestCancelledGrantsDoNotKeepASuperiorFromEndingTheLiveOnes` holds the way on.

**Cost.** Such a revoker needs `partial`. After that, a withdrawal can still let the key back in, until someone of higher rank acts. The volunteers' app shows the warning, but words its button for a phone that has left out groups.

**Attempts to break it.** An independent check had a lead make 8,192 grants in the root on real processes. The coordinator was refused, `partial` went through with the warning, and the founder's revocation outlasted the withdrawal of the thief's.
