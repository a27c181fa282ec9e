# table-named-pragma: a table called pragma_table_info could be created, and then neither read nor written

**Status:** fixed.

**How it showed.** An `INSERT` into it failed with "a query cannot write".

**Cause.** Any statement with a pragma's name was sent to the empty database that describes the schema.

**Fix.** As in SQLite, a table, a view or a full-text index of the app's hides the pragma that has its name.

**Test.** `TestATableMayHaveTheNameOfAPragma` in fold_test.go. It fails without the fix with that message.

**Cost.** None known.

**Attempts to break it.** An independent check ran such tables and views in other cases of letters, joined with `sqlite_master`, made and used in one transaction, renamed and dropped. Those held. A column or an alias of such a name did not: [column-named-pragma](column-named-pragma.md).
