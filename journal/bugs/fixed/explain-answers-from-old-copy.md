# explain-answers-from-old-copy: a restored folder that waits calls an operation live that it has cancelled

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** `explain` and `GET /v1/ops` gave the old log's verdict, with no mark.

**Cause.** Those calls are refused only for an operation that the folder lacks.

**Fix.** They are refused while the folder waits as old or damaged. `GET /v1/ops/OP?stale=true` and `DB.StaleOp` serve those who watch a replica catch up, as `join` and the outside check do.

**Test.** `TestAWaitingCopyDoesNotCallLiveWhatItHasCancelled` in internal/testing/acceptance/catchup.

`verify` and `tickets` still answer. They speak of the folder's own files, and not of the database.

**An independent try at breaking it.** Both lookups on a waiting copy, with stale true, false, malformed and absent; only the stale forms answered.
