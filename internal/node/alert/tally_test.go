package alert

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestATallyThatIsKeptUpEqualsAFreshOne(t *testing.T) {
	genesis := ledgertest.Genesis(examples.Flood, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	coordinator, grant := founder.Enrol(ledgertest.Signer("coordinator"), "coordinator", "a")
	r := ledgertest.New(t, genesis, grant)
	var volunteers []*ledgertest.Author
	var kept tally
	rng, shortcuts := rand.New(rand.NewPCG(1, 2)), 0
	for turn := range 200 {
		switch choice := rng.IntN(20); {
		case choice < 4 || len(volunteers) == 0:
			volunteer, grant := coordinator.Enrol(ledgertest.Signer(turn), "volunteer", "a")
			volunteers = append(volunteers, volunteer)
			r.Add(grant)
		case choice == 4:
			r.Add(coordinator.Revoke(volunteers[0]))
			volunteers = volunteers[1:]
		default:
			r.Add(volunteers[rng.IntN(len(volunteers))].Next(ledgertest.Report("a", fmt.Sprint(turn), 1)))
		}
		if kept.writers.Len() > 0 && kept.countAuthors(r.Ledger) {
			shortcuts++
		}
		var fresh tally
		kept.update(r.Ledger)
		fresh.update(r.Ledger)
		if !slices.Equal(kept.writers.Items(), fresh.writers.Items()) {
			t.Fatalf("after turn %d the tally is %v, want %v", turn, kept.writers.Items(), fresh.writers.Items())
		}
	}
	if shortcuts < 150 {
		t.Errorf("only %d of 200 updates could do without a whole count", shortcuts)
	}
}
