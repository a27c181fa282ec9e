package ledger_test

import (
	"fmt"
	"runtime"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Each scan of the log allocates, so allocated bytes count the work however busy the machine is.
func TestBugASecondRevocationCostsNoMoreThanTheFirst(t *testing.T) {
	knownbug.Expect(t, "second-large-revocation-stalls")
	g := newGroup()
	var writers []*ledgertest.Author
	for i := range 100 {
		writers = append(writers, g.enrol(g.coordinator, fmt.Sprint("writer", i), "volunteer", "a"))
	}
	var heads []op.Verified
	for range 4 {
		var round []op.Verified
		for _, w := range writers {
			round = append(round, g.add(w.Next(report("a", "1", 1), heads...)))
		}
		heads = round
	}
	revocation := g.lead.Next(op.Revocation{Grants: g.coordinator.Uses})
	withdrawal := g.lead.Next(withdraw(revocation))
	again := g.lead.Next(op.Revocation{Grants: g.coordinator.Uses})
	r := g.replica(t)
	allocatedBy := func(v op.Verified) uint64 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		r.Add(v)
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	first := allocatedBy(revocation)
	r.Add(withdrawal)
	if second := allocatedBy(again); second > 3*first {
		t.Errorf("the first revocation allocates %d bytes, and the second %d", first, second)
	}
}
