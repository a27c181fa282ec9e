# reused-key-keeps-new-column: a row that a device with an older schema entered anew showed the deleted row's value in a new column

**Status:** fixed.

**Found by.** An independent check of the merge rules, on real processes.

**How it showed.** The founder added a column `medicine DEFAULT 'none'`, and set it to 'insulin' for Ann in bed 1. Later an offline member deleted bed 1, and inserted bed 1 for Bob. Every replica showed Bob with insulin.

**Cause.** A delete clears no column, and an insert set only those of its own catalog. The protocol said so, but schema.md promises that such a device's new rows show the default.

**Fix.** An insert gives its default to every column that its writer had not heard of, just as if the writer had heard of it and left it out. That is also how policies already judge it.
`resetUnknownColumns` in merge/row.go voids a value that the row's last live insert follows, so the value comes back if that insert is cancelled. The protocol and both slow models say the same.

**Test.** `TestARowFromAnOlderSchemaInheritsNothingInANewColumn` in migration_test.go. Without the fix each case shows `"Bob" "insulin" "cy"`.

**Cost.** What shows has changed. An older device's `REPLACE` now clears a new column, as it would in SQLite.
A new counter keeps the rules of all counters: it starts afresh after a delete, and a `REPLACE` that does not recount it keeps concurrent additions.

**Attempts to break it.** An independent check tried 15 races over new plain, unique, counter and foreign-key columns, each with a restart, a fresh replica, a revocation and its withdrawal, and the rows held. But the fix caused [new-column-reset-untold](new-column-reset-untold.md), which has since been fixed.
