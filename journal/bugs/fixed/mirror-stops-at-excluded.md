# mirror-stops-at-excluded: a write to a table called `excluded` stopped the mirror

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** The first upsert failed as ambiguous.

**Cause.** Its target had no alias.

**Fix.** The target has one. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestEveryNameHasAPlaceInTheCopy` in examples/mirror.

**Cost.** None.
