# second-promotion-splits-replicas: replicas differ on a barred write if a second promotion makes its policy fail

**Status:** open.

**Found by.** A tester who attacked the fix of [standby-grants-stall-replica](standby-grants-stall-replica.md), on real processes. That fix caused it.

**How it showed.** A member wrote plain text offline, while the policy became `(has_role('clerk') AND body->>'kind' = 'note') OR has_role('editor')`. She was concurrently made an editor, and then a clerk.
A replica that got the grants one at a time kept the row. One that got them together cancelled it. A link did not mend that, and `verify` called the first one's page store damaged. After a restart that one cancelled the write too.
It showed in three runs of three. With valid JSON in the row, or with the build before that fix, the replicas agree.

**Cause.** `barredChain.excuses` remembers unmet needs only for a row that is refused, on the premise that more grants never allow less. That is false if a function can fail.
Only for a clerk does the evaluation reach `->>`, which fails on plain text, and a failure refuses the whole rule. So the second grant changes the verdict, but the write is not judged again.
The premise was false before that fix too. The second promotion then cancelled the write, on every replica alike.

**What was tried.** Nothing was built. To remember the unmet needs of permitted rows too should make replicas agree, and would change no fresh verdict.
To confine a failure to its own operand of `OR` would make the premise true and keep the write, but would change what is valid.

**Test.** `TestBugAWriteHasOneVerdictThoughASecondPromotionMakesItsPolicyFail` in internal/core/ledger/bug_second_promotion_splits_replicas_test.go.
