# merged-procedure-runs-twice: after two founders had changed one procedure while apart, each call ran twice

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** `take water 30` took 60.

**Cause.** The merge kept both triggers, and both fired.

**Fix.** The trigger whose name the merge has changed never fires, and `failing_text` names it. The next migration drops it. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestAProcedureThatTwoFoundersChangeRunsOnce`.

**Cost.** One founder's edit waits until someone migrates again.
