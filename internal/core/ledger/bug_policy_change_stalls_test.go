package ledger_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// No write is saved during the step that foresees a policy change, so that must not read every row
// change that it bars. The work is counted in allocated bytes.
func TestBugForeseeingAPolicyChangeTakesNoMoreForMoreRows(t *testing.T) {
	knownbug.Expect(t, "policy-change-stalls")
	allocated := func(rowsInEach int) uint64 {
		g := newGroup()
		for range 20 {
			g.add(g.coordinator.Next(slices.Repeat(shelter("a", "1"), rowsInEach)))
		}
		r := g.replica(t)
		change := g.founder.Next(op.Schema{Text: "DROP POLICY manage ON shelters"})
		parents, _ := r.Resolve(change.Op())
		valid := must(r.Check(change, parents))
		return allocatedBy(func() { r.ForeseeWithin(limit.CostlyGrants, valid) })
	}
	if few, many := allocated(100), allocated(1000); many > 3*few {
		t.Errorf("foreseeing it allocates %d bytes with 2,000 rows, and %d with ten times as many", few, many)
	}
}
