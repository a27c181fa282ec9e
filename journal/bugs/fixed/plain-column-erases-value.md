# plain-column-erases-value: a handle in a column that is not erasable named nothing, so its value was erased

**Status:** fixed.

**Found by** a reading of the documents against their earlier promises.

**How it showed.** The row kept a handle to nothing.

**Cause.** The census looked only at erasable columns.

**Fix.** A handle of the row's group names its value in any column.

**Test.** `TestAHandleInAPlainColumnKeepsItsValue`.

**Cost.** A handle that is copied into an audit table of the same group keeps its value until that row goes too.

**An independent try at breaking it.** Handles were copied to a TEXT column; the value stayed, but reaches no new replica once the last erasable column is dropped (plain-column-value-stays-home).
