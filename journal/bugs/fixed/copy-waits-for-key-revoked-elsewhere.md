# copy-waits-for-key-revoked-elsewhere: a restored device waits for a revoked peer whose grant from rules 1 was in another group

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A restored phone of the north waited for a revoked volunteer of the south, with the founder linked, until `--accept-old-disk`.

**Cause.** Under rules 1 the grant and its revocation are both in the south, which the phone does not hold.

The first release had synced with that volunteer, so the upgrade made a keeper of it.

**Fix.** An intact folder inherits only the keepers that its log shows as members. A peer that syncs with it later becomes a keeper then.

**Test.** `TestAnIntactFolderInheritsNoKeeperThatIsNoMember` in internal/testing/acceptance/catchup.

A backup from before the upgrade still waits for such a peer, which may be live and alone have its write.
