# late-default: old rows showed a column's later default on some replicas, under one state hash

**Status:** fixed.

**How it showed.** A founder added a column with one default, and then changed or dropped it. A replica that took both changes in one step showed the new
default in its old rows, or NULL in a `NOT NULL` column. In one transaction the founder's own copy did the same, and signed the wrong values.

**Cause.** A table kept its records if its new shape extended the old one. SQLite gives a short record the column's present default, which is right only while
that is the one that the column was added with.

**Fix.** `schema.Records` says how many columns every record must have: all up to the last that is stored, or whose default has changed. A table with shorter
records is filled again.

**Test.** `TestOldRowsKeepTheDefaultThatAColumnWasAddedWith` in fold_test.go. It fails without the fix with `got [[1 "school" "closed"]], want [[1 "school"
"open"]]`. Both first reproductions now pass.

**Cost.** A replica that takes both changes at once fills the table again, as one that takes them singly already did.

**Attempts to break it.** An independent check added a column, changed its default three times around a stored column that reads it, and had an
offline device insert meanwhile. Both replicas and a rebuild agreed. The independent check also ran 2,400 further seeds of the search of full contents, and 200 more with
speculations and past views added, which all passed.
