package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/long"
)

const heirsSchema = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead; CREATE ROLE member GRANTED BY lead REPLACEABLE;
	CREATE TABLE totals (org TEXT NOT NULL, who TEXT NOT NULL, hours COUNTER NOT NULL DEFAULT 0, PRIMARY KEY (org, who));
	CREATE POLICY own ON totals USING (who = author() AND (has_role('member', org) OR has_role('clerk', org)))`

// inheritance grants a role, mostly with the identity of the actor whose rows everyone tries to write.
func (t *turn) inheritance() op.Body {
	grants := t.grant().(op.Grants)
	for i := range grants {
		grants[i].As = pick(t.rng, t.actors[1].Key(), t.actors[1].Key(), t.actors[2].Key(), op.Key{})
	}
	return grants
}

func (t *turn) changeForHeirs() op.Body {
	const replace = "CREATE OR REPLACE POLICY own ON totals USING "
	return op.Schema{Text: pick(t.rng,
		"ALTER ROLE "+t.role()+" REPLACEABLE",
		replace+"(who = author() AND has_role('"+t.role()+"'))",
		replace+"(who = author() AND has_role('"+t.role()+"', org))",
		replace+"(who <> author() AND has_role('"+t.role()+"'))",
		replace+"(has_role('"+t.role()+"'))")}
}

func TestRandomHistoriesWithHeirs(t *testing.T) {
	t.Parallel()
	reached := &census{counts: map[string]int{}}
	count := long.Count[uint64](max(*seeds, enoughSeeds), 2)
	t.Cleanup(func() {
		for _, name := range []string{"an heir's write", "an heir's cancelled write", "invalid: that heir"} {
			if count >= enoughSeeds && reached.counts[name] == 0 {
				t.Errorf("no history had %s", name)
			}
		}
	})
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playHeirs(t, seed, reached)
		})
	}
}

func playHeirs(t *testing.T, seed uint64, reached *census) {
	defer blame(t, func() string { return fmt.Sprint("seed ", seed) })
	rng := rand.New(rand.NewPCG(seed, 0))
	g := newGenerator(rng)
	g.mix = slices.Concat(slices.Repeat([]kind{(*turn).rows, (*turn).rows, (*turn).inheritance, (*turn).changeForHeirs}, 3), []kind{(*turn).revocation, (*turn).withdrawal})
	g.founders, g.quorum = g.actors[:1], 1
	g.found(op.Genesis{Rules: limit.Rules, Threshold: 1, Schema: heirsSchema})
	for g.history.Len() < 100 {
		g.step()
	}
	reached.inHeirs(g)
	for _, speculates := range []bool{false, true} {
		(&delivery{rng: rng, g: g, referee: newReferee(), reached: reached, speculates: speculates}).all(t)
	}
}

func TestBugAForecastHeedsWhatAStandbyGrantExcuses(t *testing.T) {
	knownbug.Expect(t, "forecast-misses-standby-grant")
	for try := 0; try < 50 && !t.Failed(); try++ { // The seed does not decide the whole run, and about one run in four shows the bug.
		playHeirs(t, 5013, &census{counts: map[string]int{}})
	}
}

func (c *census) inHeirs(g *generator) {
	for _, err := range g.refused {
		c.when(strings.Contains(err.Error(), "that heir"), "invalid: that heir")
	}
	view := g.history.Current()
	for _, o := range g.history.Ops() {
		rows, _ := o.Body.(op.Rows)
		isInherited := func(ref op.GrantRef) bool {
			grants, _ := g.byID[ref.Op].Body.(op.Grants)
			return grants != nil && grants[ref.Index].As.String() == rows[0].Key[1].Text()
		}
		isHeirs := len(rows) > 0 && slices.ContainsFunc(o.Uses, isInherited)
		c.when(isHeirs && !view.Cancelled[o.ID], "an heir's write")
		c.when(isHeirs && view.Cancelled[o.ID], "an heir's cancelled write")
	}
}
