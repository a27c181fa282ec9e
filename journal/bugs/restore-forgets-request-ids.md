# restore-forgets-request-ids: after a restore, the retry of a saved write writes again

**Status:** open.

**Found by.** A tester who attacked the fixes to the clients, on real processes. No fix caused it.

**How it showed.** `SET n = n + 5` was saved under a request id and reached a peer. The folder was restored from that peer, from an export, or from an earlier copy, and got the write back. The retry with the same id made n 10. That of an insert failed with `constraint` and `maybeSaved` false, though its row was there. After a plain crash both got their first answers. [api.md](../../docs/api.md) says that a lost disk forgets the ids, but P23, P139 and the client's README make no such exception.

**Cause.** A request id is kept in the folder, and is no part of the operation. So neither peers nor exports have it, and a restored folder cannot tell a retry from a new request.

**What was tried.** Nothing yet. The operation would have to carry a digest of its id, which changes its format, or a client's retry would have to name the folder that it was first sent to, so that another could refuse it as in doubt.

**Test.** `TestBugARetryAfterARestoreWritesAgain`.
