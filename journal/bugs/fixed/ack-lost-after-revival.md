# ack-lost-after-revival: an acknowledgement was dropped, and never repeated

**Status:** fixed.

**How it showed.** After two withdrawals within half a second, a write that the peer had fsynced stayed unacknowledged for as long as the network was quiet.

**Cause.** A `Credit` that came while the list was stale was not taken as an acknowledgement. If the new `Level` then came with no entry, the reader had no reason to send
another.

**Fix.** The feed remembers what the reader last said that it had saved, and judges that again when it sends `Level`.

**Test.** `TestAnAcknowledgementIsNotLostAfterTwoRevivals` in internal/node/revival_test.go and `TestAnAcknowledgementThatCrossesARevivalStillCounts` in
internal/testing/sim/revival_test.go, which are the first reproductions. They fail without the fix with "writes stay unacknowledged" and "has never counted it as
acknowledged".

**Cost.** None known.

**Attempts to break it.** An independent check revoked three writers who had 300 cancelled writes each, and withdrew the revocations 0, 200 and 400 ms apart, with a reader in their group that was linked or stopped. A later write was acknowledged each time.
