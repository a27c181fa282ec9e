package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A stolen coordinator's puppets keep thousands of heads in being. Each write of an honest volunteer in another group must
// name them all, and pays for that. Once the thief is revoked with nothing kept, the volunteer still cannot write.
// The volunteer's allowance is 1/50 of the flood schema's, so that the test ends; the thief's is the schema's own.
func TestBugAThiefsHeadsUseUpAnHonestAllowance(t *testing.T) {
	knownbug.Expect(t, "heads-drain-allowance")
	const writes = 12
	for _, puppets := range []int{0, 1900} { // The first is a control.
		t.Run(fmt.Sprint(puppets, " puppets"), func(t *testing.T) {
			key := func(name ...any) *op.Signer { return ledgertest.Signer("heads drain", name) }
			genesis := ledgertest.Genesis(strings.Replace(examples.Flood, "ALLOWANCE 4 MB", "ALLOWANCE 80 KB", 1), 1, key("founder"))
			founder := ledgertest.Founder(key("founder"), genesis)
			_, enrolment := founder.Enrol(key("volunteer"), "volunteer", "north")
			thief, stolen := founder.Enrol(key("thief"), "coordinator", "south")
			r := ledgertest.New(t, genesis, enrolment, stolen)
			var branches []ledgertest.Author
			for i := range puppets {
				puppet, grant := thief.Enrol(key("puppet", i), "observer", "south")
				r.Stage(grant)
				for branch := range 4 {
					puppet.Time = int64(branch) << 20
					branches = append(branches, *puppet)
				}
			}
			report := func() error {
				defer r.Save()
				_, err := r.Write(key("volunteer"), 1, ledgertest.Report("north", "gym", 1))
				return err
			}
			made := 0
			for ; made < writes; made++ {
				for i := range branches {
					r.Stage(branches[i].Next(op.Merge{}))
				}
				r.Save()
				if report() != nil {
					break
				}
			}
			r.Add(founder.Revoke(thief))
			for ; made < 100; made++ { // The allowance is enough for some 300.
				if err := report(); err != nil {
					t.Fatalf("the thief is revoked, and after %d small writes in all the volunteer gets: %v", made, err)
				}
			}
		})
	}
}
