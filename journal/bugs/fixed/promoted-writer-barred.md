# promoted-writer-barred: a stricter policy cancels the offline writes of a device that holds the role which it asks for

**Status:** fixed.

**Found by.** An independent check of the rules for rows and schemas, on real processes.

**How it showed.** A member was also made a lead, knew that, and wrote offline. The founder changed the policy to ask for a lead. The write was cancelled, against P78, though the same write was allowed once the device had seen the change.

**Cause.** A writer uses its oldest grant that suffices, for P92, and a policy change judges a write by the grants that it uses.

**Fix.** A policy change also counts the author's *standby* grants (ledger/excuses.go, and "Liveness" in docs/protocol.md). Those are the grants whose makers had not seen the change, and that would leave the write live if it had used them.
That covers every grant in the write's past or in the change's, needs no search of the graph, and adds nothing to an operation. A planted grant takes nothing away, and what it has let through falls with its maker.
A revocation's cut now also covers the work for which a grant could stand by, so that someone who leaves keeps it.
An earlier, partial fix had the writer use a promotion by the founders. It is gone.

**Test.** `TestAPolicyBarsNoWriteThatALeadsPromotionAllows` in internal/core/ledger/policy_test.go fails without the fix, and so do the tests in excuses_test.go: revocations, withdrawals, a thief's promotion, dry runs, past views and groups.

**Cost.** It changes which operations are live. A barred write can come back when a concurrent grant arrives, and that is not worked out on a copy first.
The barred writes of a key with several roles or scopes are read again at each start, and when a grant that bears on them changes. Each change of authority looks at the grants of every key that has a barred write.

**Attempts to break it.** An independent check, on real processes, promoted a device whose writes need two lower roles, and wrote until its allowances were spent. It went back to the lower grants, and the log verified. But its rows use up the allowance from which it makes grants, so an enrolment that used to succeed was refused until a top-up.
That was the partial fix. Another independent check ran 60 random stories of promotions, policy changes and revocations on real processes. (Their withdrawals went to a wrong path, and so did nothing. Later stories, in [standby-grants-stall-replica](standby-grants-stall-replica.md), have some.) Replicas agreed in every order, after restarts and with their dry runs, and a demoted lead kept no forbidden write.
But with 20,000 standby grants and 100,000 barred rows, each further grant from a thief stopped a replica's writes for 10 to 14 s. `explain` blamed a change that a standby had satisfied.
The default cut was refused needlessly for a key with two scopes, and in two cases silently left out a write that a standby would have brought back.
All but [late-promotion-misses-cut](late-promotion-misses-cut.md) are fixed: [standby-grants-stall-replica](standby-grants-stall-replica.md), [explain-blames-excused-barrier](explain-blames-excused-barrier.md), [barred-write-blocks-leaving](barred-write-blocks-leaving.md) and [standby-cut-drops-leftover](standby-cut-drops-leftover.md).
An independent check wrote the rule into the outside check's model from the documents alone, and tried it on real processes: promotions before, beside and after a barrier, revoked ones, ones in another scope or in a group, and two barriers together (check/liar/promotions.go, and a story).
The engine agreed each time, and the check fails with any of seven wrong versions of the rule. The protocol did not spell out one consequence, and now does: a barrier on another table can make a late promotion count against two barriers together.
