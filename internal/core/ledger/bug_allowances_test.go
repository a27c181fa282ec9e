package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugARaiseReachesAConcurrentGrant(t *testing.T) {
	knownbug.Expect(t, "raise-misses-concurrent-grant")
	g := newGroup()
	g.add(g.replica(t).Do(g.founder.Signer, op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 8 MB"}))
	recruit := g.enrol(g.coordinator, "recruit", "volunteer", "a")
	if allowance := allowanceOfKey(g.replica(t), recruit.Key()); allowance != 8e6 {
		t.Errorf("the recruit's allowance is %d", allowance)
	}
}

func TestBugAThiefsHeadsSpendNoHonestAllowance(t *testing.T) {
	knownbug.Expect(t, "heads-drain-allowance")
	if made := writeAmongAThiefsHeads(t); made < writesWithoutThief {
		t.Errorf("the volunteer could make %d writes of %d", made, writesWithoutThief)
	}
}
