# leavers-ack-each-other: two devices that had left a group acknowledged each other's writes there, which then reached no follower

**Status:** fixed.

**Found by.** An independent check that recorded what clients were told while real processes failed.

**How it showed.** Two phones wrote in the south while the hub was off, were narrowed to the north, and met. When the hub returned it got neither write, while `sync` said "In sync" and nothing was unacknowledged.
The same came of a follower that acknowledged a write and was then narrowed, and of a hub that was restored from before a write which it had acknowledged to a narrowed phone.
And a device that lingered in a group to hand over a write made its peer count as synced there, however old its own copy was.

**Cause.** A narrowed device offered a group that it had left only while a write of its own there had no acknowledgement, from anyone and of any age. Its peers could not tell that it only lingered.

**Fix.** On every link it asks whether the peer has its heads in the groups that it has left and the peer follows (`Offer`, `Lacking`), and lingers while one does not. `sync` waits until one such peer has them.
It says what it is narrowed to (`Narrowed`), and vouches for nothing else.

To ignore a lingering peer's acknowledgements would have mended only the first case. To list those groups always, without reading them, was reasoned about and not built:
the device would go on listing what has since been cancelled, and a reader that passes an operation over acknowledges nothing after it.

**Test.** The tests in linger_test.go. Without the fix, three fail because the follower never gets the write, and one with "the south is said to be synced". The last holds that a handover ends. The independent check's script passes.

**Cost.** Three new messages. A narrowed device that holds other groups sends each follower their heads once on a link. A follower that is behind, or that lies, makes it sync such a group again, unshown, for as long as that lasts; a drop ends that.
The handover begins a second after the link does. A narrowed device does not look for followers of those groups, and hands over others' writes only where it still has a grant.

**Attempts to break it.** An independent check tried restored hubs, kills, revoked devices, 4,500 groups, and a follower that lies in its answers or floods offers, and the write was handed over wherever it should be. But a write that came early in an import of over 1,024 operations was not, and a slow follower made a phone fetch the backlog of the group that it had left, behind which a write in its own group waited 44 s, against 0.1 s before the fix.
