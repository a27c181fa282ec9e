# sync-trusts-stale-ack: `tidewatch sync` ended well though its peer had lost the device's writes

**Status:** fixed.

**Found by.** An independent check that recorded what clients were told while real processes failed.

**How it showed.** Only a hub had acknowledged a phone's 2,000 writes. It lost its disk, and was restored from a peer that lacked them. The phone's `sync` said "In sync" before it had sent them,
and the phone went on naming the hub in `acked_by`, with nothing unacknowledged.

**Cause.** `sync` went by the acknowledgements that are remembered from any peer at any time. Only a dropped group took one back.

**Fix.** Where a linked member reads a write's partition, `sync` needs an acknowledgement on a present link. And a peer that pulls an operation loses its acknowledgements in that partition from there on.
A peer that has lost its disk and does not link again still counts, as does one that refetches everything elsewhere.

**Test.** `TestASyncDoesNotGoByWhatAPeerAcknowledgedBeforeItLostItsDisk` in catchup_test.go fails without the fix with "the sync is done, and the relay lacks the last write".
`TestAPullTakesBackWhatThePeerOnceAcknowledged` in internal/sync/engine and `TestAPeerThatLacksAWriteLosesItsAcknowledgementFromThereOn` in internal/node hold the two halves of taking back.

**Cost.** A `sync` with nothing to send waits for one acknowledgement, which a peer may put off for 0.4 s. If its only peer is still joining, it waits until that has caught up. Serving an operation takes one more lookup in the index.

**Attempts to break it.** An independent check ran `sync` after leaving a group, after a revocation and a new grant, and with metered peers, and it never waited in vain. But `sync --follow south` still goes by a lost acknowledgement in north, as it did before (narrowed-sync-trusts-stale-ack).
