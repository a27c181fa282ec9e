# phone-live-query-stays-synced: a phone's live query kept `"synced": true` while the replica was catching up

**Status:** fixed.

**Found by** an independent check of the clients.

**How it showed.** A repair waited for an absent hub, and the listener heard nothing.

**Cause.** The subscription waited for the replica to be ready, and told nobody.

**Fix.** The listener gets the last rows again, marked as not synced. The subscription asks again four times a second, so it also resumes when the replica answers only stale reads or the query's group.

**Test.** `TestALiveQueryIsNotSyncedWhileARepairWaits` in mobile.

**Cost.** None.
