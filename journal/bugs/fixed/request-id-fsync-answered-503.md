# request-id-fsync-answered-503: a write with a request id was still told that nothing was saved when the disk went away

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [failed-fsync-answered-503](failed-fsync-answered-503.md), on real processes.

**How it showed.** As that bug, with a `request_id`.

**Cause.** After any error the API looks for an earlier answer, and the failure of that search took the place of the save's.

**Fix.** An error that allows for the write's turning up is kept.

**Test.** `TestASaveThatIsInDoubtIsNotReportedAsARefusal` in internal/api, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check failed the disk under eight writers with their own ids, and three with one id. The write that was saved never got a 503. A second try of the same id did, while the replica was restarting.
