# recovered-hub-is-shunned: a phone with no link would not dial a healthy hub for ten minutes, because that hub had once been slow

**Status:** fixed.

**How it showed.** An independent check of the limits starved one hub of four until its phones had left, let it recover, and killed the other three. A write on that hub reached the phones after 588 s.

**Cause.** Dropping a useless link shunned its key for ten minutes, just as when the owner drops a peer. An honest hub that is behind is useless too.

**Fix.** A key that was useless is a last resort. A device that is short of good hubs, or of good peers of any kind, dials such a key after all others. A key that the owner has dropped stays shunned.

**Tests.** `TestALeafThatIsShortOfHubsDialsOneThatWasUselessButNotOneThatWasDropped` and `TestAReplicaThatIsShortOfPeersDialsOneThatWasUseless`, in internal/transport/peering.

**Cost.** A liar can have a slot again that would otherwise be empty.
