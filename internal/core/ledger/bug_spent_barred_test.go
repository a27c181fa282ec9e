package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// TestBugSpentCountsOnlyLiveOperations gives two replicas the same history. One also has a leftover,
// which a policy change has barred. The column tidewatch_grants.spent must be the same on both.
func TestBugSpentCountsOnlyLiveOperations(t *testing.T) {
	knownbug.Expect(t, "spent-barred")
	genesis := ledgertest.Genesis(examples.Flood, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	volunteer, made := founder.Enrol(ledgertest.Signer("volunteer"), "volunteer", "a")
	policy := founder.Next(op.Schema{Text: "DROP POLICY report ON shelters"})
	barred := volunteer.Next(ledgertest.Report("a", "gym", 1))

	without, with := ledgertest.New(t, genesis, made, policy), ledgertest.New(t, genesis, made, barred, policy)
	if !with.IsLeftover(with.Pos(barred)) {
		t.Fatal("the write is no leftover")
	}
	id := authority.GrantAt(2, 0)
	if a, b := without.View().Spent(id), with.View().Spent(id); a != b {
		t.Errorf("the grant has no live operation, and has spent %d on one replica and %d on the other", a, b)
	}
}
