# restore-forgets-request-ids: after a restore, the retry of a saved write writes again

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes. No fix caused it.

**How it showed.** `SET n = n + 5` was saved under a request id and reached a peer. The folder was restored from that peer, from an export, or from an earlier copy, and got the write back. The retry with the same id made n 10. That of an insert failed with `constraint` and `maybeSaved` false, though its row was there. After a plain crash both got their first answers. [api.md](../../../docs/api.md) says that a lost disk forgets the ids, but P23, P139 and the client's README make no such exception.

**Cause.** A request id is kept in the folder, and is no part of the operation. So neither peers nor exports have it, and a restored folder cannot tell a retry from a new request.

**Fix.** The last operation of a request that has an id carries a receipt: a keyed hash of the id, and the count of rows or operations. An id that the folder does not know is looked for among the receipts of the device's own operations that it has fetched. They are indexed apart from the folder's ids, so that old ones which come back push none out.

**Test.** `TestARetryAfterARestoreWritesNothing` and `TestActionsAndSchemaChangesAreNotRepeatedAfterTheLossOfADisk`.

**Cost.** The operation's format changed, and a write with an id is 9 to 13 bytes longer. The first such write after a start reads up to 65,536 entries of the index for each group in which the device has written, and after a restore their records too.
What only the lost folder had stays lost: the retry gets a warning in place of the first answer's `results`, and a request that wrote nothing runs afresh. A thief who has a copy of the key, and can guess an id, can have that request taken for a retry.

**Attempts to break it.** An independent check retried writes, grants, names, revocations, withdrawals and replacements in two groups, after two restores and a restart, and with `stale` during the download. None wrote again. Four things broke: a retry wrote again if the key had forked; one made while its group was dropped or not followed said for good that nothing was written; a stale read just after a retry lacked its row; and no version had been raised, so the build before stopped syncing at the first receipt, and took it for damage in a log.
Another forged receipts on five kinds of operation, by file and by link. Malformed ones were refused, a tag under another key counted for nothing, and absurd outcomes under the device's own key did no harm beyond the cost above.
