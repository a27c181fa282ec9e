# failed-save-decides-access: a grant or a revocation that was never saved decided what a peer could read

**Status:** fixed.

**How it showed.** A peer linked while a hub was saving a grant to its key, and the save failed. The peer, which held no grant, went on to read the hub's later writes.
With a revocation in place of the grant, a member got no later write. Either lasted as long as the link, or until some other grant changed.

**Cause.** The engine runs while a save waits for the disk, and the ledger then says who may read by what is staged. Links are judged again when the generation changes, which only a save that succeeded did.

**Fix.** The ledger counts each time that it forgets more than row changes and merges, and the history's generation includes that count.

**Test.** `TestALinkIsJudgedAgainAfterAFailedSave` in internal/testing/sim/failed_save_test.go. Without the fix both of its cases fail, one with "the peer is a member: false; it has read a later write: true".

**Cost.** Every link is judged again after such a failure, and after the dry run of an action.

**Attempts to break it.** An independent check repeated grants and revocations on a full disk, with slow fsyncs that failed, and as dry runs, while the peer linked. Later writes went to just the right peers, but during a slow failure the key with no grant read the earlier rows, which is [failed-grant-lets-stranger-read](failed-grant-lets-stranger-read.md).
