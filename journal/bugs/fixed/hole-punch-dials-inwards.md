# hole-punch-dials-inwards: a member on the internet made a replica dial its own loopback or private network

**Status:** fixed.

**How it showed.** A member called through a relay, and named a port on 127.0.0.1 in the hole punch. The replica connected to it.

**Cause.** The addresses of a hole punch went to libp2p's swarm without the check that learnt addresses get.

**Fix.** They get the same check, against the address of every connection to that peer (`punchingHost` in internal/transport/muxed/nat.go).

**Test.** `TestAHolePunchCannotSendUsInwards` in internal/transport/punch_linux_test.go is the first reproduction, and now passes. It needs root. It fails without the fix with "a peer on the internet has made the replica dial 127.0.0.1".

**Cost.** None known.

**Attempts to break it.** An independent check ran the first reproduction again, and gave the check other spellings from a public peer: loopback, private and carrier addresses mapped into IPv6, unspecified, link-local, unique-local, zoned, broadcast and multicast addresses, and a name. All were refused.
