# overwritten-call-escapes-undo: a thief who overwrote a pending call kept what it took

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** The revocation ran no `UNDO`, and the honest call never ran.

**Cause.** The decider asked only whether some row had the call's id.

**Fix.** The decider takes a call from its first live insert. An undoing is due when no live insert has the confirmed procedure and arguments. The gate refuses a `REPLACE` of a call. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestACallThatAThiefHasEnteredAgainIsUndoneAndTheHonestOneRuns`.

**Cost.** The audit keeps two hashes for each call.
