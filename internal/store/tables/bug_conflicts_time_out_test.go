package tables

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// To examine every removed row again is what makes the list time out on a long history.
func TestBugRemovedRowsStayClearedThroughAnUnrelatedChange(t *testing.T) {
	knownbug.Expect(t, "conflicts-time-out-on-a-long-history")
	const rows = 3 * readingsPerDay
	r := withNestedReadings(t, rows)
	removals["one at a time"](r, rows)
	r.commit()
	countDue := func() int {
		f, cleared := r.tables.fold, r.flushed().cleared
		return len(slices.DeleteFunc(f.suspectsIn(f.tables[2]), func(key string) bool { return cleared.has(key, f.position) }))
	}
	s := r.flushed()
	check(t, Unsettled(t.Context(), s, r.log(), s.Catalog.Tables, func(conflict.Conflict) bool { return true }))
	before := countDue()
	r.write(founder, 4, op.Schema{Text: `CREATE TABLE other (id INTEGER PRIMARY KEY)`})
	r.commit()
	if after := countDue(); after > before {
		t.Errorf("the next list had %d removed rows to examine, and after a new table it has %d", before, after)
	}
}
