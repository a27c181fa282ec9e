# roomful-cannot-join: with a ticket for thirty, the nineteenth join failed

**Status:** fixed.

**How it showed.** Each device ran `join` and then `serve`. The nineteenth used up its place, and failed with "no peer has answered" however often it tried.

**Cause.** The inviter's 18 slots were held by the newcomer's own group, and a device that is joining knows no other peer. Following a referral would not be enough, since phones often cannot be dialled.

**Fix.** The inviter keeps a slot for the next call of a key that it has just enrolled (`Mesh.Expect`), and takes it from that key's own group if it can. The first attempt still failed: a device that holds nothing counts as useless, so the one that it had displaced took the slot back at once. Such a link is now safe from that for 30 seconds.

**Test.** `TestARoomfulJoinsWithOneTicket` in dialling_test.go. It fails without the fix with "device 19 of 30 never gets its grant". The first reproduction now passes.

**Cost.** An older link is displaced for each such join. A device with discovery on finds another peer.

**Attempts to break it.** An independent check tried a key that repeats its join. It displaced a fellow each time, which is [repeated-join-evicts](repeated-join-evicts.md), now fixed. The first reproduction passes.
