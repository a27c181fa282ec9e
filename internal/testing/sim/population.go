package sim

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A remoteWriter is a writer who has no replica, and has what the replica of its gateway lists. See liar.Population.
type remoteWriter struct {
	pen     liar.Pen
	gateway *liar.Gateway
}

// populate gives each of some replicas a gateway, and deals the authors out among those.
// The base history must be complete, and the replicas must have shown nothing else.
func (w *world) populate(authors []*ledgertest.Author, replicas []*node) {
	var grants []*op.Op
	for _, v := range w.base {
		grants = append(grants, v.Op())
	}
	population := liar.NewPopulation(grants[len(grants)-1:], uint64(len(grants)), grants)

	var gateways []*liar.Gateway
	for i, replica := range replicas {
		gateway := population.NewGateway()
		w.join(w.runActor(authors[i], gateway), replica)
		gateways = append(gateways, gateway)
	}

	for i, author := range authors {
		w.remoteWriters = append(w.remoteWriters, &remoteWriter{w.pen(author), gateways[i%len(gateways)]})
	}
}

func (w *world) writeRemotely(r *remoteWriter) op.ID {
	id, err := r.gateway.Write(w.Now(), &r.pen, w.report())
	if err != nil {
		w.failf("%v", err)
	}
	return id
}

// halve cuts the network in two. A gateway stays with its replica.
func (w *world) halve() {
	sides := map[*simnet.Host]int{}
	for _, n := range w.nodes {
		sides[n.Host] = n.index % 2
		if _, isGateway := n.actor.(*liar.Gateway); isGateway {
			sides[n.Host] = sides[n.Peers()[0]]
		}
	}
	w.Partition(func(h *simnet.Host) int { return sides[h] })
}
