# mirror-waits-on-dead-server: the mirror waited 16 minutes for a server that had vanished

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** The standby was up, the copy stayed old, and nothing was logged.

**Cause.** Linux sends no keep-alive while bytes are unacknowledged, and no call had a deadline.

**Fix.** The socket has a `TCP_USER_TIMEOUT` of 30 s, a connection has a default timeout, and a statement that takes longer is logged. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestBothEndsGiveUpOnAMachineThatHasVanished` in examples/mirror.

**Cost.** None.
