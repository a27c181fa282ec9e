# cut-log-goes-back-synced: after one bad bit a replica gave up on the peer that had what it lost, and its reads went back as `synced`

**Status:** fixed.

**Found by.** An independent check that recorded what clients were told while real processes failed.

**How it showed.** One bit decayed in a phone's log, and the only peer that had the last two writes was paused. Another peer had given up on that one. After 16 s the phone answered without those writes, as `synced`, and its next write forked its key.

**Cause.** The fix of [given-up-peer-vouches](given-up-peer-vouches.md) had only a copy heed its peers' doubt, and wait for those that it remembers. A replica whose log was cut took any member's word.

**Fix.** Both now wait by one rule, and the refusal says who is missing. So a cut log also shares what that rule leaves: see [absent-peer-outweighed](absent-peer-outweighed.md).
A replica that has got everything back from its salvage file and its peers stops waiting, as before.

**Test.** `TestAPeerThatHasGivenUpDoesNotVouchForACutLog` in catchup_test.go fails without the fix with "the copy takes writes without its own acknowledged one".

**Cost.** Availability: while something is still missing, the replica waits for an absent peer for ten seconds or, with fewer than two other members, until its owner gives `--accept-old-disk`.

**Attempts to break it.** An independent check killed the replica while it waited, and started it with fewer peers, and it went on waiting. But if a lost write is with no peer, the fix makes it wait without end when its only peer has restarted and misses a peer of its own (restored-key-waits-for-ever), and a narrowed `sync` still ends its wait (narrowed-run-ends-other-waits).
