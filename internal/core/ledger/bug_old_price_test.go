package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// TestBugPuppetsGainNothingAfterAnAllowanceIsRaised has a coordinator be stolen after the volunteers'
// allowance was raised. The thief leaves the raise out of its past, and so pays the old price for
// puppets that have the new allowance.
func TestBugPuppetsGainNothingAfterAnAllowanceIsRaised(t *testing.T) {
	knownbug.Expect(t, "old-price")
	genesis := ledgertest.Genesis(examples.Flood, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	thief, thiefGrant := founder.Enrol(ledgertest.Signer("thief"), "coordinator", "a")
	r := ledgertest.New(t, genesis, thiefGrant)
	r.Do(founder.Signer, op.Schema{Text: "ALTER ROLE volunteer ALLOWANCE 100 MB"})

	var puppets op.Grants
	for i := range 127 {
		puppets = append(puppets, op.Grant{Key: ledgertest.Signer("puppet", i).Key(), Role: "volunteer", Scope: "a"})
	}
	if _, err := r.Submit(thief.Next(puppets)); err != nil {
		return
	}
	r.Save()
	var handedOn uint64
	for g := range r.View().Grants() {
		if g.Granter == thief.Key() {
			handedOn += g.Allowance
		}
	}
	if handedOn > 512e6 {
		t.Errorf("a coordinator with 512 MB, and one branch, has given its puppets %d MB", handedOn/1e6)
	}
}
