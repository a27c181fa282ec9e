# cut-join-expires: a join that was cut after its grant could not be repeated once the ticket had expired

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** The inviter was killed between the grant and the handing over of a replaced device's rows, and was away for over an hour. The new key had a live grant and was told that the ticket had expired. The rows stayed with the old key.

**Cause.** Only a place that the book had settled could outlast its ticket, and the history was not asked.

**Fix.** A key that has a place may ask again after an expiry or a void. It is answered by a grant that the history has, and never by a new one.

**Test.** `TestACutJoinGoesOnAfterItsTicketHasExpiredOnlyIfItWasGranted` in internal/node/invite, and the independent check's script, which failed before and passes now.

**Cost.** None known.

**Attempts to break it.** An independent check killed the inviter at 16 points, voided the ticket and joined again: no new grant was made. But a key that had been granted and then revoked was still handed the replaced device's rows, which the void used to stop (`revoked-joiner-takes-rows`).
