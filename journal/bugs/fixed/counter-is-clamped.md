# counter-is-clamped: the console's editor saved another number than was typed

**Status:** fixed

**Found by** an independent check of the console.

**How it showed.** A recount to 99999999999999999999 saved the greatest integer, and 9007199254740993.0 in an `INTEGER` saved 9007199254740992.

**Cause.** The editor cast the text through `NUMERIC` to `INTEGER`, which clamps. The replica reads a number with a fraction or an exponent as a float, which rounds.

**Fix.** The editor sends the text, so the replica refuses what does not fit. The editor itself refuses a fraction or an exponent beyond 2^53.

**Test.** `TestTheEditorSavesNoOtherNumberThanWasTyped`.

**Cost.** None.
