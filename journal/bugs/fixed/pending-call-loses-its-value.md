# pending-call-loses-its-value: a photo that was an argument of a pending call was neither carried nor kept

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** `sync` ended well with the only copy on the phone, and the phone erased the value after the wait.

**Cause.** Only a whole cell names a value, and the arguments are one JSON text.

**Fix.** The gate refuses a call with a handle among its arguments, so the first reproduction now fails at its call. The caller writes the handle to an ordinary row or an open column. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestAnErasableValueIsNoArgument`.

**Cost.** A procedure cannot take a photo. A call that an earlier build has saved is still run.
