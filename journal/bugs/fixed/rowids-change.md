# rowids-change: a crash during a rebuild gave the rows that the device had inserted meanwhile other local rowids

**Status:** fixed.

**Found by** a reading of the known limits against the promises.

**How it showed.** A row of a table whose full-text index joins by `rowid` was inserted during a rebuild, and had the `rowid` 1. After a crash it had −1.

**Cause.** A local `rowid` is in no operation, so it lasted only through a checkpoint, and no checkpoint holds a stand-in.

**Fix.** During a rebuild, the numbers that the device's transactions give go to the folder's journal before any reader sees them. A start hands those to the tables, and they are removed once the rebuilt tables have taken over.
So a crash changes no number that the rebuild itself would have kept. The rebuild still numbers the rows from peers afresh, as [the manual](../../../docs/protocol/sql.md#full-text-search) says of a change of the schema.

**Test.** `TestLocalRowIDsOutlastACrashDuringARebuild` in internal/node.

**Cost.** One more fsync for such an insert, only during a rebuild. Outside a rebuild, that insert already takes a checkpoint.
