# mirror-locked-out-after-power-cut: a restarted mirror was locked out for two hours

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** After a power cut, the new mirror said only that another was writing.

**Cause.** The dead session held the advisory lock until the server's first keep-alive.

**Fix.** The session asks the server to give it up after 30 s without an answer. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestBothEndsGiveUpOnAMachineThatHasVanished` in examples/mirror.

**Cost.** None.
