# behind-for-ever: a replica that had everything reported that it was 20,000 behind

**Status:** fixed.

**How it showed.** The sender's log ended with cancelled operations, which it does not list. The reader's status and metrics said that it was behind until somebody wrote.

**Cause.** The sender's last batch of entries claimed them as backlog, and nothing took that back.

**Fix.** `Level` clears the claim.

**Test.** `TestAReaderThatHasEverythingIsNotBehind` in internal/sync/engine/behind_test.go, which is the first reproduction. It fails without the fix with "and is 20000
behind".

**Cost.** None known.

**Attempts to break it.** An independent check revoked three writers who had 300 cancelled writes each, and withdrew the revocations 0, 200 and 400 ms apart, with a reader in their group that was linked. It was not behind for good, before or after. Nor was the phone in the random stories of [last-revocation-unheard](last-revocation-unheard.md).
