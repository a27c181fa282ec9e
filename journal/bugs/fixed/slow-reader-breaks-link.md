# slow-reader-breaks-link: a link to a peer that read slowly broke every 15 s, so that a large write never crossed

**Status:** fixed.

**How it showed.** Through a proxy that reads 12 KB a second, a write of 400 KB was begun again on one link after another.

**Cause.** Linux applies `TCP_USER_TIMEOUT` also to a window that stays shut while the peer answers every probe. A reader's kernel opens its window only after some 100 KB have been read.

**Fix.** At each tick, a link that has data to send and none in flight gets a minute in place of 10 seconds. A dead peer is still found by its silence.

**Test.** `TestAPeerWhoseWindowIsShutKeepsItsLink` in internal/transport/hold_linux_test.go. It fails without the fix with "connection timed out". The write now crosses that proxy in 35 s.

**Cost.** Two system calls for each link every 5 seconds. A peer that stops reading keeps its link for up to a minute. A multiplexed connection, as to a relay, still has 10 seconds.

**Attempts to break it.** An independent check timed four deaths of a busy link. Dropped packets took 11 s to notice, an interface that went down 10 s, and a stopped peer with a shut window 40 s, by its silence.
A lost address took 41 s, which was this fix's fault: see [lost-address-keeps-link](lost-address-keeps-link.md). With that mended, 400 KB still crosses a proxy of 12 KB a second in 35 s.
