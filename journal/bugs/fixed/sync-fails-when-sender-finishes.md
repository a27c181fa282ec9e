# sync-fails-when-sender-finishes: `sync` said that it lacked what a departed peer had, when another peer had brought it all

**Status:** fixed.

**Found by.** An independent check that tried to break the fix for [sync-ends-well-after-link-breaks](sync-ends-well-after-link-breaks.md), on real processes. That fix caused it.

**How it showed.** Two phones synced at once beside a hub. One handed 2 MB to the hub and stopped. The other got all of that from the hub, waited 15 s more, and failed with "the peer left before this device had all that it had", which was untrue. Before that fix it ended well with 78 rows of 200.

**Cause.** Only a peer's own answer to a probe shows that all that it had is held. Without that answer the device knows neither way, and the message claimed to know.

**Fix.** Only the message: it says that the device cannot tell. The command still fails. To end well it would need the peer's heads, which a list gives only after its backlog, so the answer to a probe would have to send them ahead. That was not built.

**Test.** `TestSyncSaysOnlyThatItCannotTellWhatAnAbsentPeerHad` in internal/cli/sync_test.go. Without the fix it fails with the old message.

**Cost.** With no fault at all, `sync` fails if a peer that it awaits finishes first and leaves. A second run ends well.

**Attempts to break it.** An independent check ran the first case again. The command still fails, with the new message, and a second run ends well.
