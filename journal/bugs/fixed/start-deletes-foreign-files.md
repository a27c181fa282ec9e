# start-deletes-foreign-files: a start deleted the user's files whose names began like the replica's

**Status:** fixed.

**How it showed.** `tidewatch init --dir . --schema draft.sql` deleted the schema. Folders called `exporting-*` or `verifying` went too, and a drop removed any `ops.*`.

**Cause.** The replica knew its files by the beginnings of their names.

**Fix.** The log removes and renames only the exact forms of name that it makes. `verify` and `export --sqlite` work inside one folder, `.tidewatch-scratch`, which every start clears. That also frees the copy of the log that a crash during `verify` left.

**Test.** `TestAReplicaDeletesNoFileThatIsNotItsOwn` in folder_test.go. It fails without the fix with "the user's file draft.sql is gone". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read every place where the product removes a file from the folder, and found none that goes by the beginning of a name. Only the first reproduction was run.
