# returning-decider-skips-calls: a decider that lost its role and got it back skipped the calls from meanwhile

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** A call stayed pending while later ones were confirmed.

**Cause.** The decider dropped a job whose row its tables did not show.

**Fix.** Only a decision takes a call off the queue, and a pair rests while it does not follow the group. The first reproduction now needs `--yes` to revoke the decider, and a `grant` before it appoints that key again. The test takes both steps. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestADeciderThatLosesItsRoleAndGetsItBackSkipsNoCall`.

**Cost.** None.
