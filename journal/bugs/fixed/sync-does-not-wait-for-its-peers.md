# sync-does-not-wait-for-its-peers: the command sync said "In sync" while the device lacked what its peers had

**Status:** fixed.

**How it showed.** It exited with 0 before it had reached the peer that `--peer` named, and while a linked peer was in the middle of sending a backlog.

**Cause.** It asked only for `synced`, which any one member satisfies, and which stays true for the life of a link.

**Fix.** The replica sends each peer a `Probe`, which is answered after the entries for all that the peer has by then. The command waits, through `POST /v1/sync`, until
every linked member and every named address has answered and all that is shown. It no longer waits for an acknowledgement of cancelled writes, which no peer takes.

**Test.** `TestSyncWaitsForEveryPeer` in internal/cli/sync_test.go. It fails without the fix with "after sync there are 0 notes of 1". The first reproduction now passes.

**Cost.** A new message and a new call. The command fails if a linked member stalls, or if a named address does not answer.

**Attempts to break it.** An independent check read the probe and the command, for answers from an earlier run or link, for a named peer that refuses or is catching up, and for
cancelled writes. Nothing was found. Only the first reproduction and the tests were run.
