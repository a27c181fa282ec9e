# cancelled-dial-leaves-relay: a cancelled dial through a relay ended the replica's own place there

**Status:** fixed.

**How it showed.** It was suspected from reading, and then shown by a test. A replica gave up a dial through its own relay, and could no longer be reached through it.

**Cause.** Each such dial first asks the relay for our outside address. Any failure of that closed the connection to the relay, even the caller's own cancellation, which comes whenever another of the peer's addresses answers first.

**Fix.** A cancellation leaves the connection open. A timeout or an error still closes it.

**Test.** `TestACancelledDialThroughARelayLeavesOurPlaceThere` in internal/transport/stock_test.go. It fails without the fix with "the replica cannot be reached through its relay any more".

**Cost.** None known.

**Attempts to break it.** An independent check ran its test with the race detector, and read the change. A dial whose own deadline passes while it asks still closes the connection, as the entry says. Nothing else was found.
