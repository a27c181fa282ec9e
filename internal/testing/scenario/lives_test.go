package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// TestCrowdedHistories is TestRandomHistories for the fold alone. Its histories are short and each has one order,
// so that a search can run very many. Every writer lies, both rules are mixed, and verdicts change.
func TestCrowdedHistories(t *testing.T) { searchCrowdedHistories(t, 2) }

// These have ties, partings and last resorts too.
func TestCrowdedHistoriesUnderRules3(t *testing.T) { searchCrowdedHistories(t, 3) }

// These are raised by the standard raise, which is concurrent with all that came before it.
func TestCrowdedHistoriesAcrossAnUpgrade(t *testing.T) { searchCrowdedHistories(t, limit.Rules) }

// These are longer, so that late operations and verdicts reach partings whose grounds have been lost.
func TestLongCrowdedHistoriesUnderRules3(t *testing.T) {
	long.Test(t)
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 5))
			deliverQuickly(t, rng, generateCrowded(rng, schemaText("lives"), 90, 3), seed)
		})
	}
}

func searchCrowdedHistories(t *testing.T, rules uint32) {
	t.Parallel()
	const historiesPerSeed = 10
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() { reached.reportCrowded(t) })
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 1))
			for range historiesPerSeed {
				g := generateCrowded(rng, schemaText(pick(rng, "lives", "lives", "lives", "tally", "trees", "shapes")), 12+rng.IntN(30), rules)
				deliverQuickly(t, rng, g, seed)
				reached.inCrowded(g)
			}
		})
	}
}

var crowdedCases = []string{
	"row changes under both rules", "cancelled rows", "several lives in a row", "an application that counts", "an idle application",
	"stranded", "hidden", "entered_again", "saved_back",
}

func (c *census) inCrowded(g *generator) {
	c.add("histories")
	view, rules, kinds := g.history.Current(), map[bool]bool{}, map[string]bool{}
	for _, o := range g.history.Ops() {
		if len(op.RowsOf(o.Body)) > 0 {
			rules[g.history.Catalog(o.Parents).HasLives()] = true
			kinds["cancelled rows"] = kinds["cancelled rows"] || view.Cancelled[o.ID]
		}
	}
	for _, conflict := range view.Conflicts() {
		kinds[conflict.Kind] = true
	}
	for kind, isReached := range kinds {
		c.when(isReached, kind)
	}
	counting, idle := view.Applications()
	c.when(len(rules) > 1, "row changes under both rules")
	c.when(view.MostLives() > 1, "several lives in a row")
	c.when(counting > 0, "an application that counts")
	c.when(idle > 0, "an idle application")
}

func (c *census) reportCrowded(t *testing.T) {
	t.Log(c.counts)
	for _, name := range crowdedCases {
		if c.counts[name] == 0 && c.counts["histories"] >= 10*enoughSeeds {
			t.Errorf("no history had %s", name)
		}
	}
}

func deliverQuickly(t *testing.T, rng *rand.Rand, g *generator, seed uint64) {
	options := pick(rng, replica.Options{}, cramped(rng))
	options.Log.Inline = true
	d := &delivery{rng: rng, g: g, referee: newReferee(), reached: &census{counts: map[string]int{}}}
	defer blame(t, func() string { return fmt.Sprintf("repeat with -first %d -seeds 1:\n%s", seed, spellRows(&d.given)) })
	d.device = newDevice(t, g.actors[0].Signer, options)
	defer func() { d.close() }()
	for batch := range slices.Chunk(randomOrder(rng, g.ops), pick(rng, 1, 3, 10)) {
		d.stage(batch)
		d.show(must(d.Commit(time.Time{})))
		d.noteSaved()
		if d.given.Len() > 0 {
			view := d.referee.current(d.device, &d.given)
			if d.given.Len() == g.history.Len() || rng.IntN(20) == 0 {
				compareConflicts(d.device, view)
			}
		}
		if rng.IntN(40) == 0 {
			check(d.Checkpoint()())
			d.reopen(d.disk.Kill())
		}
	}
	if rng.IntN(4) == 0 {
		d.referee.past(d.device, &d.given, d.version(), d.version())
	}
}

// spellRows lists a history's operations and their row changes, for whoever reads a failure.
func spellRows(h *model.History) string {
	if h.Len() == 0 {
		return ""
	}
	var b strings.Builder
	view := h.Current()
	for _, o := range h.Ops() {
		rules := 0
		if len(o.Parents) > 0 {
			rules = int(h.Catalog(o.Parents).Rules())
		}
		fmt.Fprintf(&b, "%s by %s: %s, depth %d, time %d, rules %d, live %v\n", o.ID.Short(), o.Author.Short(), o.Body.Kind(), o.Depth, o.Time, rules, view.Live[o.ID])
		if change, isSchema := o.Body.(op.Schema); isSchema {
			fmt.Fprintf(&b, "    %s\n", change.Text)
		}
		rows := op.RowsOf(o.Body)
		for place, c := range rows {
			fmt.Fprintf(&b, "    %x: %s of %s %v, sets %v, entry %d, lives %x, own life %d, saved %v, settles %x, lift %d, anchors %v, ends %x, cause %v, source %x, references %x\n",
				op.LifeOf(o.ID, place), c.Verb, h.Catalog(o.Parents).TableByNumber(c.Table).Name, c.Key, c.Sets, c.Entry,
				slices.Collect(c.Lives.All()), c.OwnLife, c.Saved, c.Settles, c.Lift, c.Anchors, c.Ends, c.Cause, c.Source, c.References)
		}
	}
	return b.String()
}
