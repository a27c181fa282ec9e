# puppets-fill-the-relay: one group's puppets took every place at a relay

**Status:** fixed.

**How it showed.** With 128 idle keys of the south connected, a member of the north could reserve no place.

**Cause.** When the multiplexed connections were all members', a newcomer was turned away, whatever its group.

**Fix.** The oldest connection of the largest group makes room, if that group has at least two more than the newcomer's. Among strangers, the oldest from the network that has the most goes (`Host.connected` in internal/transport/muxed/host.go).

**Test.** `TestOneGroupCannotTakeEveryPlaceAtARelay` in internal/transport/stock_test.go is the first reproduction, with puppets that also reserve, and now passes. It fails without the fix with "the member of the north gets no place at the relay".

**Cost.** At a full relay, a member of the largest group can lose its place, and the links that go through it.

**Attempts to break it.** An independent check ran its test with the race detector, and read the choice. Keys that the relay does not know count as strangers, and go first. Puppets can still keep out their own group's members, and those
of a key with a grant for every group can pose as 128 groups, until it is revoked.
