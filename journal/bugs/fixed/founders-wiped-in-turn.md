# founders-wiped-in-turn: two of three founders could wipe in turn, and leave too few keys

**Status:** fixed.

**Found by** an independent check of `wipe`.

**How it showed.** With a threshold of two, both wipes ended well, and nobody could act as the founders again.

**Cause.** The check counted the founders, and a wipe retires nobody.

**Fix.** `wipe` refuses every founder that is not retired, unless it is given `--abandon-key`. See [the rule](../../what-a-wipe-lists.md).

**Test.** `TestAFounderIsWipedOnlyOnceItIsRetired` in internal/testing/acceptance/values.

**Cost.** A founder retires first.
