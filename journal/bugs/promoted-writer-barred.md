# promoted-writer-barred: a stricter policy cancels the offline writes of a device that holds the role which it asks for

**Status:** open.

**Found by.** A tester of the rules for rows and schemas, on real processes.

**How it showed.** A member was also made a lead, knew that, and wrote offline. The founder changed the policy to ask for a lead. The write was cancelled, against P78, though the same write was allowed once the device had seen the change.

**Cause.** A writer uses its oldest grant that suffices, for P92, and a policy change judges a write by the grants that it uses.

**Fix.** In part. Row changes now use a higher grant that includes the chosen one, if the founders made it (`promoted` in ledger/cite.go). No thief can have planted that. The tester's case is of that kind, and passes.

**What was tried.** The rest was only reasoned. It is a promotion by anyone else, or a second role that does not include the first.
The writer cannot mend it: a promotion and a planted grant are the same bytes, and a write that used one would fall with its maker, against P92.
A policy change could count every grant that the author held in the write's past, but only while that grant is live for that write, or a revoked role would get a thief past any policy.
A bar would then depend on revocations, and on grants that the operation does not name. Now it depends on schema changes alone. That was not built.

**Test.** `TestBugAPolicyBarsAWriteThatALeadsPromotionAllows` in internal/core/ledger/bug_promoted_writer_barred_test.go is expected to fail. `TestAPolicyBarsNoWriteThatTheFoundersPromotionAllows` in policy_test.go fails without the partial fix.

**Cost.** Such a device spends the higher grant's allowance first.

**Attempts to break it.** A tester, on real processes, promoted a device whose writes need two lower roles, and wrote until its allowances were spent. It went back to the lower grants, and the log verified. But its rows use up the allowance from which it makes grants, so an enrolment that used to succeed was refused until a top-up.
