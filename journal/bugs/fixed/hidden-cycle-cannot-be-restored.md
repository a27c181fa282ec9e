# hidden-cycle-cannot-be-restored: a hidden row that pointed at its own child could not be restored

**Status:** fixed.

**Found by.** An independent check of rows under load, once.

**How it showed.** A shelter lost its `UNIQUE` name, and its warden's row was hidden with it. The shelter pointed at the warden, so the restore gave `FOREIGN KEY constraint failed` (P150).
So did a restore of a row whose `SET NULL` parent had been deleted.

**Cause.** A restore is tried as an insert, in tables that lack the rows which would come back with it.

**Fix.** The trial defers its foreign keys. Each parent must then show, or come back with the row. A `SET NULL` reference that the settler did not give may be broken, and reads NULL.

**Test.** restore_test.go in internal/testing/acceptance/rows.

**Cost.** None.

**An independent try at breaking it.** A restore of a cycle with each of three actions; all held.
