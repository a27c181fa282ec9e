package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A coordinator who is offline enrols a volunteer, and the founders then raise the volunteers' allowance.
func TestBugARaiseMissesAGrantThatHasNotArrived(t *testing.T) {
	knownbug.Expect(t, "raise-misses-concurrent-grant")
	g := newGroup()
	r := g.replica(t)
	recruit := g.enrol(g.coordinator, "recruit", "volunteer", "a")
	r.Do(g.founder.Signer, op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 8 MB"})
	r.Add(g.last())
	if allowance := allowanceOfKey(r, recruit.Key()); allowance != 8e6 {
		t.Errorf("the recruit's allowance is %d", allowance)
	}
}
