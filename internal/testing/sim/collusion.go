package sim

import (
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
)

// A Plot is the equivocate benchmark's attack, for Collusion to measure.
type Plot struct {
	Load
	Branches  int
	Reach     int // replicas that each attacker is linked to
	Colluders int
	Style     liar.Style
	// OpCost is how long a replica is busy for each operation that it verifies.
	OpCost time.Duration
}

// Damage is what Collusion found. Costs are means over the replicas, for each
// operation that they ended with.
type Damage struct {
	Stored    int // branches
	P50, P99  time.Duration
	Converged time.Duration // after the writes and the attack stopped
	Bytes     float64
	Verified  float64
	Evicted   float64
	Rescues   float64 // requests for ancestors, for each replica
	Syncs     float64 // reconciliations, likewise
}

// Collusion has a forker and its colluders attack a network that is taking writes.
func Collusion(seed uint64, plot Plot) (Damage, error) {
	w := newWorld(seed, plot.Path, plot.Line)
	thieves := w.enrol("volunteer", 1+plot.Colluders)
	writers, honest := w.build(plot.Load)
	for _, n := range honest {
		n.slowDown(plot.OpCost)
	}
	w.Run(5 * time.Second)

	written, histogram := map[op.ID]time.Time{}, make([]int, 120_000)
	w.onSave = func(n *node, o *op.Op) {
		if at, ok := written[o.ID]; ok {
			histogram[min(int(w.Now().Sub(at).Milliseconds()), len(histogram)-1)]++
		} else if o.Author == n.author.Key() {
			written[o.ID] = w.Now()
		}
	}
	w.Poisson(plot.Rate, w.Now().Add(5*time.Second+plot.Length), func() {
		n := pick(w, writers)
		n.Do(func() { n.write(n.author.Signer, ledgertest.Report(group, fmt.Sprint(w.Rand.IntN(1e6)), 1)) })
	})
	w.Run(5 * time.Second)
	attackers := w.conspire(plot, thieves, honest)
	w.Run(plot.Length)
	for _, n := range attackers {
		n.stop(nil, 0)
	}
	stopped := w.Now()
	for w.err == nil && slices.ContainsFunc(honest, func(n *node) bool { return !sameHeads(n, honest[0]) }) {
		if w.Run(100 * time.Millisecond); w.Now().Sub(stopped) > 2*convergeWithin {
			w.failf("no convergence in %v", 2*convergeWithin)
		}
	}
	d, pairs := damageTo(honest, thieves[0].Key()), len(written)*(len(honest)-1)
	d.P50, d.P99, d.Converged = quantile(histogram, pairs, 0.5), quantile(histogram, pairs, 0.99), w.Now().Sub(stopped)
	return d, w.err
}

// slowDown has n pause after each step, for as long as its work would have taken.
func (n *node) slowDown(perOp time.Duration) {
	var paid float64
	n.afterStep = func(*node, ledger.Batch, *tables.State) {
		if done := n.metric("sync_verified_total", ""); done > paid && perOp > 0 {
			n.Work(time.Duration(done-paid) * perOp)
			paid = done
		}
	}
}

func (w *world) conspire(plot Plot, thieves []*ledgertest.Author, victims []*node) (attackers []*node) {
	var pens []liar.Pen
	for _, a := range thieves {
		pens = append(pens, pen(a))
	}
	body := ledgertest.Report(group, "nowhere", 1)
	for i, actor := range liar.Conspire(plot.Style, pens, plot.Branches, body, plot.Reach) {
		if actor == nil {
			continue
		}
		n := w.runActor(thieves[i], actor)
		for _, victim := range w.Rand.Perm(len(victims))[:min(plot.Reach, len(victims))] {
			w.join(n, victims[victim])
		}
		attackers = append(attackers, n)
	}
	return attackers
}

func sameHeads(a, b *node) bool {
	return a.log.Saved() == b.log.Saved() && !slices.ContainsFunc(a.log.Heads(), func(p oplog.Pos) bool { return b.log.Find(a.log.ID(p)) == 0 })
}

func damageTo(nodes []*node, forker op.Key) (d Damage) {
	count := float64(len(nodes))
	for _, n := range nodes {
		if a, ok := n.log.AuthorOf(forker); ok {
			d.Stored = max(d.Stored, len(n.log.Tips(a)))
		}
		ops := count * float64(n.log.Saved())
		d.Bytes += float64(n.BytesIn) / ops
		d.Verified += n.metric("sync_verified_total", "") / ops
		d.Evicted += n.metric("sync_evicted_total", "") / ops
		d.Rescues += n.metric("sync_rescues_total", "") / count
		d.Syncs += n.metric("sync_reconciliations_total", "") / count
	}
	return d
}
