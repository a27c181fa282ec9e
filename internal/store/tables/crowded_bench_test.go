package tables

import (
	"fmt"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// BenchmarkCrowdedRow folds one more change to a row that has had 40,000 writes.
func BenchmarkCrowdedRow(b *testing.B) {
	const crowd, perOp = 40_000, 2000
	insert := stock(op.Insert, "water", add(1), note(""))[0]
	replace, again := insert, insert
	replace.Entry, again.Entry = op.Replace, op.Again
	addition, recounting, deletion := stock(op.Update, "water", add(1))[0], stock(op.Update, "water", recount(1))[0], stock(op.Delete, "water")[0]
	for _, c := range []struct {
		name         string
		first, crowd op.Rows
		next         op.Rows
		isBackDated  bool
		isLocal      bool // this replica stamps the next change
	}{
		{name: "inserts, and an insert", crowd: op.Rows{insert}, next: op.Rows{insert}},
		{name: "inserts, and a back-dated insert", crowd: op.Rows{insert}, next: op.Rows{insert}, isBackDated: true},
		{name: "inserts, and an addition", crowd: op.Rows{insert}, next: op.Rows{addition}},
		{name: "additions, and a back-dated recount", crowd: op.Rows{addition}, next: op.Rows{recounting}, isBackDated: true},
		{name: "reuses, and a reuse", crowd: op.Rows{deletion, again}, next: op.Rows{deletion, again}},
		{name: "a reuse and replacements, and a replacement", first: op.Rows{deletion, again}, crowd: op.Rows{replace}, next: op.Rows{replace}},
		{name: "two inserts and replacements, and a replacement", first: op.Rows{insert}, crowd: op.Rows{replace}, next: op.Rows{replace}},
		{name: "a delete and inserts, and an insert", first: op.Rows{deletion}, crowd: op.Rows{again}, next: op.Rows{again}},
		{name: "reuses, and a local addition", crowd: op.Rows{deletion, again}, next: op.Rows{addition}, isLocal: true},
		{name: "a reuse and replacements, and a local addition", first: op.Rows{deletion, again}, crowd: op.Rows{replace}, next: op.Rows{addition}, isLocal: true},
	} {
		for _, rules := range []uint32{1, 2} {
			b.Run(fmt.Sprintf("%s/rules %d", c.name, rules), func(b *testing.B) {
				r, g := newReplica(b, Options{}), genesisUnder(rules, stockSchema)
				r.admit(g)
				author := ledgertest.Founder(founder, g)
				var life op.Lives
				send := func(rows op.Rows) {
					rows = slices.Clone(rows)
					for i := range rows {
						if rules > 1 && (rows[i].Verb == op.Update || rows[i].Entry == op.Replace) {
							rows[i].Lives = life
						}
					}
					author.Time++
					v := author.Next(rows)
					if last := len(rows) - 1; rows[last].Verb == op.Insert && rows[last].Entry != op.Replace {
						life = op.MakeLives(op.LifeOf(v.Op().ID, last))
					}
					r.admit(v)
					r.commit()
				}
				send(append(op.Rows{insert}, c.first...))
				if c.isBackDated {
					author.Time += 1e9
				}
				for range crowd / perOp {
					send(slices.Repeat(c.crowd, perOp/len(c.crowd)))
				}
				if c.isBackDated {
					author.Time -= 1e9
				}
				for b.Loop() {
					if c.isLocal {
						stamped, _ := r.stamp(c.next, author.Time+1)
						send(stamped)
					} else {
						send(c.next)
					}
				}
			})
		}
	}
}
