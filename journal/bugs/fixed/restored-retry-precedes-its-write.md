# restored-retry-precedes-its-write: a restored device answered a retry before the write showed

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [restore-forgets-request-ids](restore-forgets-request-ids.md), on real processes. That fix had caused it.

**How it showed.** During a restore the retry got its first operation, and the next stale read had no such row.

**Cause.** A receipt is found as soon as it is saved, and a large save shows later.

**Fix.** A retry waits until its operation shows.

**Test.** `TestTheRetryOfAFetchedWriteWaitsUntilThatShows`, in internal/node.

**Cost.** None known.

**Attempts to break it.** An independent check made 14,000 retries, each with a stale read, during eight restores from a peer or a file. It held.
