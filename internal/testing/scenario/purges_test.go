package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// The founder deletes rows and clears references as before a drop, rightly or not, and verdicts and constraints change around that.
func TestCrowdedHistoriesWithPurges(t *testing.T) {
	t.Parallel()
	reached := &census{counts: map[string]int{}}
	t.Cleanup(func() {
		t.Log(reached.counts)
		for _, name := range []string{"a delete in vain", "a change that is in vain under only some verdicts"} {
			if reached.counts[name] == 0 && reached.counts["histories"] >= 5*enoughSeeds {
				t.Errorf("no history had %s", name)
			}
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 9))
			for range 5 {
				rules := pick[uint32](rng, 3, limit.Rules, limit.Rules, limit.Rules) // Rules 3 list a reference that was cleared in vain.
				g := generateCrowded(rng, schemaText(pick(rng, "lives", "lives", "trees", "blanks")), 20+rng.IntN(20), rules)
				g.purgeAmidChanges()
				deliverQuickly(t, rng, g, seed)
				reached.inPurged(g)
			}
		})
	}
}

func (g *generator) purgeAmidChanges() {
	founder := g.founders[0]
	for range 1 + g.rng.IntN(3) {
		for _, a := range g.actors {
			if g.chance(0.8) {
				founder.heads = slices.Concat(founder.heads, a.heads)
			}
		}
		g.foundersWrite((*turn).purge)
		for range g.rng.IntN(4) {
			g.foundersWrite(pick(g.rng, (*turn).dropConstraint, (*turn).dropTable, (*turn).revocation, (*turn).revocation, (*turn).withdrawal))
		}
		for range g.rng.IntN(5) {
			g.step()
		}
	}
}

func (t *turn) dropTable() op.Body {
	if len(t.catalog.Tables) < 2 || t.chance(0.6) {
		return t.dropConstraint()
	}
	return op.Schema{Text: "DROP TABLE " + pick(t.rng, t.catalog.Tables...).Name}
}

func (t *turn) purge() op.Body {
	t.isPurging = true
	earlier := slices.DeleteFunc(t.changesIn(t.past), func(c signedChange) bool {
		return c.Verb != op.Insert || c.Settles != 0 || t.catalog.TableByID(c.table.ID) == nil || c.table == t.catalog.Names
	})
	var rows op.Rows
	for i := 0; i < 1+t.rng.IntN(8) && len(earlier) > 0; i++ {
		like := pick(t.rng, earlier...)
		table := t.catalog.TableByID(like.table.ID)
		c := op.Change{Table: table.Number, Verb: op.Delete, Key: like.Key, Anchors: t.anchorsOnAll(like)}
		if nulling := slices.IndexFunc(table.ForeignKeys, func(fk schema.ForeignKey) bool { return fk.Nulls() }); nulling >= 0 && t.chance(0.6) {
			c.Verb, c.Lives = op.Update, op.MakeLives(like.name)
			for _, column := range table.Cells[table.Columns[table.ForeignKeys[nulling].Columns[0]].Cell].Columns {
				c.Sets = append(c.Sets, op.Set{Column: column})
			}
		}
		rows = append(rows, c)
	}
	if len(rows) == 0 {
		return nil
	}
	return rows
}

// anchorsOnAll names most of the writes to a change's key.
func (t *turn) anchorsOnAll(like signedChange) (anchors []op.Anchor) {
	for _, o := range t.past {
		for _, c := range op.RowsOf(o.Body) {
			anchor := op.Anchor{Time: o.Time + c.Lift, Op: o.ID, To: o.Time + c.Lift}
			if slices.Equal(c.Key, like.Key) && c.Verb != op.Delete && len(anchors) < 8 && !slices.Contains(anchors, anchor) && t.chance(0.85) {
				anchors = append(anchors, anchor)
			}
		}
	}
	return anchors
}

func (c *census) inPurged(g *generator) {
	c.add("histories")
	vain := g.history.Current().InVain()
	c.when(slices.ContainsFunc(vain, func(change op.Change) bool { return change.Verb == op.Delete }), "a delete in vain")
	c.when(slices.ContainsFunc(vain, func(change op.Change) bool { return change.Verb == op.Update }), "an update in vain")
	unrevoked := g.history.View(nil, []op.ID{g.db()}).InVain()
	c.when(len(unrevoked) != len(vain), "a change that is in vain under only some verdicts")
}
