package sim

import (
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/liar"
)

// A remoteWriter is a writer who has no replica, and sees what the replica of its gateway shows. See liar.Population.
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
	population := liar.NewPopulation(grants[len(grants)-1], grants)

	var gateways []*liar.Gateway
	for i, replica := range replicas {
		gateway := population.NewGateway()
		replica.afterSave = func(_ *node, saved ledger.Batch, _ *tables.State) {
			for _, a := range saved.Ops {
				gateway.Shown(a.Op.ID.Word())
			}
		}
		w.join(w.runActor(authors[i], gateway), replica)
		gateways = append(gateways, gateway)
	}

	for i, author := range authors {
		w.remoteWriters = append(w.remoteWriters, &remoteWriter{w.pen(author), gateways[i%len(gateways)]})
	}
}

func (w *world) writeRemotely(r *remoteWriter) op.ID { return r.gateway.Write(&r.pen, w.report()) }
