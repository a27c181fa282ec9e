# procedures-hide-pasted-characters: in a schema with procedures, a no-break space was refused with a false cause

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** The error named a column, at another line.

**Cause.** The expansion compiled the text before the proofreader had seen it.

**Fix.** If the expansion fails, a pasted character or a text that is not UTF-8 is named first.

**Test.** `TestSlipsAreRefusedAtTheirPlace`.

**Cost.** None.
