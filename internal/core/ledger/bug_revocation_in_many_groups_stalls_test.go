package ledger_test

import (
	"fmt"
	"runtime"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A thief gives another key a grant in each of many groups, so that key's revocation is an operation in each.
// Memory stands for work here. Tests that run meanwhile can only add to it.
func TestBugEachRevocationOfAPlanCostsAsMuchAsAllItsGroups(t *testing.T) {
	knownbug.Expect(t, "revocation-in-many-groups-stalls")
	const groups, mostBytesEach = 4000, 64 << 10
	g := newPartitioned()
	planter := g.enrol(g.founder, "planter", "lead", "*")
	var ops []op.Verified
	for i := range groups {
		name := fmt.Sprint("group", i)
		ops = append(ops, in(name, planter).Next(grant("thief", "volunteer", name)))
	}
	r := g.replica(t)
	r.Add(ops...)
	plan := must(r.PlanRevocation(g.founder.Key(), signer("thief").Key(), ledger.Keep{None: true}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for _, body := range plan.Revocations {
		must(r.Write(g.founder.Signer, r.Now, body))
	}
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / groups; each > mostBytesEach {
		t.Errorf("each of %d revocations allocates %d bytes to be staged", groups, each)
	}
}
