package sim

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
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
}

// Damage is what Collusion found. Costs are means over the replicas, for each
// operation that they ended with.
type Damage struct {
	Stored    int // branches
	P50, P99  time.Duration
	Converged time.Duration // until every write had arrived, after the writes and the attack stopped
	Bytes     float64
	Verified  float64
}

// Collusion has a forker and its colluders attack a network that is taking writes.
func Collusion(seed uint64, plot Plot) (Damage, error) {
	w := newWorld(seed, plot.Path, plot.Line)
	thieves := w.enrol("volunteer", 1+plot.Colluders)
	writers, honest := w.build(plot.Load)
	defer w.close()
	w.Run(5 * time.Second)

	watch := newStopwatch(w, honest)
	w.Poisson(plot.Rate, w.Now().Add(5*time.Second+plot.Length), func() { watch.write(pick(w, writers)) })
	w.Run(5 * time.Second)
	attackers := w.conspire(plot, thieves, honest)
	w.Run(plot.Length)
	for _, n := range attackers {
		n.stop(nil, 0)
	}
	stopped := w.Now()
	for w.err == nil && watch.arrived < watch.all.total {
		w.Run(100 * time.Millisecond)
		if w.Now().Sub(stopped) > 2*convergeWithin {
			w.failf("no convergence in %v", 2*convergeWithin)
		}
	}
	d := damageTo(honest, thieves[0].Key())
	d.P50, d.P99, d.Converged = watch.all.quantile(0.5), watch.all.quantile(0.99), w.Now().Sub(stopped)
	return d, w.err
}

func (w *world) conspire(plot Plot, thieves []*ledgertest.Author, victims []*node) (attackers []*node) {
	var pens []liar.Pen
	for _, a := range thieves {
		pens = append(pens, w.pen(a))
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

func damageTo(nodes []*node, forker op.Key) (d Damage) {
	count := float64(len(nodes))
	for _, n := range nodes {
		if a, ok := n.log.AuthorOf(forker); ok {
			d.Stored = max(d.Stored, len(n.log.Tips(a)))
		}
		ops := count * float64(n.log.Saved())
		d.Bytes += float64(n.BytesIn) / ops
		d.Verified += n.metric("sync_verified_total", "") / ops
	}
	return d
}
