# callers-share-deciders-quota: all photos that went through procedures counted against the decider's quota

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** One volunteer's two photos kept another's from her group.

**Cause.** A value is charged to whoever first writes its handle into a cell, which was the decider.

**Fix.** A handle cannot be an argument, so the caller is always the first to write it. The first reproduction now fails at its call. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestAnErasableValueIsNoArgument`.

**Cost.** See [pending-call-loses-its-value](pending-call-loses-its-value.md).
