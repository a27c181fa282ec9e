# second-revoker-crashes-replica: a replica crashed if its work on a large revocation was interrupted

**Status:** fixed.

**Found by.** An independent check of revocations, on real processes.

**How it showed.** `serve` ended with "index out of range" when its own revocation of the same key, SIGTERM or a full disk interrupted its work on a peer's revocation of 30,000 rows. A client that hung up during `POST /v1/revocations` gave the same panic in the handler.

**Cause.** After an error, every query of the fold's `db` was empty, and the fold went on until some loop looked at the error. `relinkLives` returned early and left a row marked as shown without values, which `compare` then read.

**Fix.** Under `db.guard`, which surrounds all work of the fold, the first error now unwinds to the guard. No code of the fold sees the result of a failed read. The merger's look-ups in the log count as such reads.

**Test.** `TestEachReadOfAFoldMayFailOrBeCancelled`, in internal/store/tables. Without the fix it gives the same stack in three seconds.

**Cost.** None that was measured: one more comparison after each call of SQLite.

**Not chosen.** A test of the error after `relink` would have cured this stack alone. The fold has dozens of places where one step trusts the one before.

**An independent try at breaking it.** Ten rounds of clients hanging up on a revocation and on its withdrawal, over 20,000 rows with UNIQUE and SET NULL, and SIGTERM to the peer after each withdrawal; no panic, and sums and verify were right.
