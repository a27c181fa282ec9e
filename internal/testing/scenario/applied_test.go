package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// These histories have one key, and many applications to it, whose writes leave the row and return.
func TestAppliedCountsInCrowdedHistories(t *testing.T) {
	const text = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE totals (id INTEGER PRIMARY KEY CHECK (id = 1), note TEXT, stock COUNTER, sent COUNTER);
		CREATE POLICY manage ON totals USING (has_role('member'));`
	searchSettlements(t, text, (*turn).rows, []string{"a count that an application keeps"})
}

// In these, the founder now and then changes a policy, unaware of some writes.
func TestBarredWritesInCrowdedHistories(t *testing.T) {
	const text = `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE totals (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, note TEXT, stock COUNTER);
		CREATE POLICY manage ON totals USING (has_role('member'));`
	changePolicy := func(t *turn) op.Body {
		if t.actor != t.founders[0] {
			return nil
		}
		return op.Schema{Text: "CREATE OR REPLACE POLICY manage ON totals " + pick(t.rng, "", "FOR INSERT", "FOR INSERT, UPDATE", "FOR UPDATE, DELETE") + " USING (has_role('member'))"}
	}
	searchSettlements(t, text, changePolicy, []string{"a barred write that is listed", "a barred write that is applied"})
}

// searchSettlements compares a replica with the model on histories of rules 4 that have many settlements, and some events of a given kind.
func searchSettlements(t *testing.T, text string, event kind, wanted []string) {
	t.Parallel()
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() {
		t.Log(reached.counts)
		for _, name := range wanted {
			if reached.counts[name] == 0 && *seeds >= enoughSeeds {
				t.Errorf("no history had %s", name)
			}
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 6))
			for range 3 {
				g := generateCrowded(rng, text, 4, 4)
				g.mix = slices.Concat(
					slices.Repeat([]kind{(*turn).rows, (*turn).rows, (*turn).settlement}, 5),
					[]kind{(*turn).revocation, (*turn).withdrawal, event, event, event, event})
				for g.history.Len() < 45 {
					g.step()
				}
				deliverQuickly(t, rng, g, seed)
				reached.inSettled(g)
			}
		})
	}
}

func (c *census) inSettled(g *generator) {
	view := g.history.Current()
	c.when(view.KeptCounts() > 0, "a count that an application keeps")
	c.when(view.AppliedBarred() > 0, "a barred write that is applied")
	c.when(slices.ContainsFunc(view.Conflicts(), func(listed model.Conflict) bool { return listed.Kind == "barred" }), "a barred write that is listed")
}
