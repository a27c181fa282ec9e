# repeated-handover-replaces-successors-row: a repeated handover deleted the successor's own row

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [revived-row-stays-with-lost-key](revived-row-stays-with-lost-key.md), which caused it. No release had it.

**How it showed.** A table's key had `ON CONFLICT REPLACE`. The new phone entered a row again, and a cut then revived the old one, which took its place with no sign.

**Cause.** The handover's update took the table's clause. At a join the successor has no rows, but at a repeat it has.

**Fix.** The handover is [no longer repeated](repeated-handover-wipes-offline-count.md). A key may have rows before it joins, so the update also fails if it would displace a row, as [that of an import](csv-update-overrules-triggers-clause.md) does. The row stays with the lost key. `OR ABORT` would have overruled the clauses in triggers.

**Test.** `TestAHandoverDisplacesNoRowOfTheSuccessors`, in internal/testing/acceptance/members.

**Cost.** None.
