package flood

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTrafficHasTheStatedMixAndOnlyWritesRowsThatExist(t *testing.T) {
	const writes = 100_000
	g := NewGenerator(rand.New(rand.NewPCG(1, 2)), new(Pools))
	g.Grow = true
	open := map[Row]bool{}
	for group := range Groups {
		for _, c := range g.Found(group)[0].Changes {
			open[c.Row] = true
		}
	}
	shares := map[string]float64{}
	for range writes {
		w := g.Next()
		c := w.Changes[0]
		if open[c.Row] == (c.Verb == Insert) {
			t.Fatalf("%v is written with verb %d", c.Row, c.Verb)
		}
		open[c.Row] = true
		for _, row := range w.Retired {
			delete(open, row)
		}
		kind := [...]string{"insert", "update", "delete"}[c.Verb]
		if c.Verb == Update {
			if column := c.Table.Layout().Columns[c.Sets[0].Column]; column == "quantity" || column == "occupancy" {
				kind = "counter"
			}
		}
		if shares[kind] += 1.0 / writes; w.Group == 0 {
			shares["first group"] += 1.0 / writes
		}
	}
	for kind, want := range map[string]float64{"counter": 0.5, "update": 0.3, "insert": 0.18, "delete": 0.02, "first group": 0.189} {
		if math.Abs(shares[kind]-want) > 0.006 {
			t.Errorf("%s: %.3f of writes, want %.3f", kind, shares[kind], want)
		}
	}
}
