# ack-outlasts-empty-disk: a phone with the only copy of a write counted it as acknowledged

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** The only peer that had the write came back empty, with `--follow` of another group, and linked to the phone.

**Cause.** An acknowledgement was taken back only when the peer fetched the write again, or dropped the group.

**Fix.** A peer's acknowledgements are forgotten when its note of progress shows a new generation, which follows a restore, a cut or a drop. Its present link then acknowledges what it has.

**Test.** `TestAPeerThatHasLostItsDiskHasAcknowledgedNothing` in internal/testing/acceptance/catchup fails without the fix.

**Cost.** After such an event, writes that the peer still holds in groups that it has left count as unacknowledged.

**An independent try at breaking it.** The phone was off while the hub was emptied, and was killed again after they had linked; it counted its write as unacknowledged.
