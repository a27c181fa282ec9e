# moved-key-misleads-statement: a `DELETE` removes the wrong row if a trigger changes keys in its table

**Status:** fixed.

**Found by.** An independent comparison with SQLite, on real processes.

**How it showed.** A trigger closed the gaps in a list. `DELETE FROM queue WHERE done` then deleted an open task, and kept a finished one. With a cascade to its own table, an `UPDATE` skipped rows (P56, P58).

**Cause.** A statement lists its rows before it visits them. SQLite lists them by rowid, and our tables by key. The guard covered only a client's `UPDATE` that moved rows itself.

**Fix.** Such a statement now announces each key that it lists. It is refused if a row leaves or takes a key that it has yet to visit, whatever moves the row. That replaces the old guard.

**What lost.** Refusing every such move unless the `WHERE` names one key would also refuse `WHERE task = 'soup'`, which was right.

**Cost.** One more call for each row of an update or a delete that has triggers, or may move keys.

**Test.** `TestAStatementIsRefusedIfAKeyMovesBeforeItIsVisited` in acceptance/schemas/unlike_test.go.

**An independent try at breaking it.** 12,096 random updates and deletes with triggers, beside SQLite and 98dc864c, and eighteen spellings by hand; none gave a wrong result. In one run of 5,472, this guard refused 23 whose result had been right.
