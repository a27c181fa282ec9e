package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// tooManyMarksStory has a stolen steward open that many groups, and write four branches in each.
// The founder must be able to revoke it in every way that the API offers.
func tooManyMarksStory(t *testing.T, groups int) {
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	thief, thiefGrant := founder.Enrol(ledgertest.Signer("thief"), "steward", "*")
	r := ledgertest.New(t, genesis, thiefGrant)

	var grants op.Grants
	for i := range groups {
		grants = append(grants, op.Grant{Key: ledgertest.Signer("puppet").Key(), Role: "observer", Scope: fmt.Sprint("g", i)})
	}
	r.Stage(thief.Next(grants))
	for _, g := range grants {
		for i := range int64(4) {
			branch := ledgertest.Author{Signer: thief.Signer, DB: thief.DB, Partition: g.Scope, Uses: thief.Uses, Time: i}
			r.Stage(branch.Next(op.Merge{}))
		}
	}
	r.Save()

	for name, keep := range map[string]ledger.Keep{"the default cut": {}, "a time after those writes": {SinceMs: new(r.Now)}} {
		plan, err := r.PlanRevocation(founder.Key(), thief.Key(), keep)
		for _, revocation := range plan.Revocations {
			if err == nil {
				_, err = r.Write(founder.Signer, r.Now, revocation)
			}
		}
		if err != nil {
			t.Errorf("the founder cannot revoke the steward with %s: %v", name, err)
		}
		r.Abort()
	}
}

func TestBugAThiefCannotMakeItsRevocationTooLarge(t *testing.T) {
	knownbug.Expect(t, "too-many-marks")
	t.Run("control: 2048 groups", func(t *testing.T) { tooManyMarksStory(t, 2048) })
	t.Run("2049 groups", func(t *testing.T) { tooManyMarksStory(t, 2049) })
}
