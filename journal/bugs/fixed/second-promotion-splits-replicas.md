# second-promotion-splits-replicas: replicas differ on a barred write if a second promotion makes its policy fail

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [standby-grants-stall-replica](standby-grants-stall-replica.md), on real processes. That fix caused it.

**How it showed.** A member wrote plain text offline, while the policy became `(has_role('clerk') AND body->>'kind' = 'note') OR has_role('editor')`. She was concurrently made an editor, and then a clerk.
A replica that got the grants one at a time kept the row. One that got them together cancelled it. A link did not mend that, and `verify` called the first one's page store damaged. After a restart that one cancelled the write too.
It showed in three runs of three. With valid JSON in the row, or with the build before that fix, the replicas agree.

**Cause.** `barredChain.excuses` remembers unmet needs only for a row that is refused, on the premise that more grants never allow less. That is false if a function can fail.
Only for a clerk does the evaluation reach `->>`, which fails on plain text, and a failure refuses the whole rule. So the second grant changes the verdict, but the write is not judged again.
The premise was false before that fix too. The second promotion then cancelled the write, on every replica alike.

**Fix.** The unmet needs of every row that was judged are remembered, permitted or not. A verdict follows from the answers to the needs that were asked about, so it is worked out again whenever one of those may change.

**Test.** `TestAWriteHasOneVerdictThoughASecondPromotionMakesItsPolicyFail`, in internal/core/ledger.

**Cost.** More grants have a chain's barred writes read again, which gives a thief more ways to the stall that [standby-grants-stall-replica](standby-grants-stall-replica.md) leaves. The write is cancelled everywhere, as the policy would refuse it of an author with both roles.

**Attempts to break it.** An independent check repeated the case three times on real processes, and ran 63 new random histories of promotions, policies, revocations and withdrawals. Founders, joiners, restarts and `verify` agreed. In two histories a member's device lacked one whole group, as it would after losing its grant there; that was not traced.
