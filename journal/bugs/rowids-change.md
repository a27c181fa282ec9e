# rowids-change: a crash during a rebuild gives the rows that were inserted meanwhile other local rowids

**Status:** open.

**Found by** a reading of the known limits against the promises.

**How it showed.** A row of a table whose full-text index joins by `rowid` is inserted during a rebuild, and has the `rowid` 1. After a crash it has −1. Searches still find the row.

**Cause.** A local `rowid` is in no operation, so it lasts only through a checkpoint, and no checkpoint holds a stand-in. [The manual](../../docs/protocol/sql.md#full-text-search) says never to store such a number.

**What is left to try.** Record the numbers in the folder's journal until the rebuild's first checkpoint.

**Test.** `TestBugLocalRowIDsOutlastACrashDuringARebuild`.
