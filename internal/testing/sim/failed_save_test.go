package sim

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A link that opens during a save is judged by what is staged. If the save fails, that judgement must not stand.
func TestALinkIsJudgedAgainAfterAFailedSave(t *testing.T) {
	for name, isMember := range map[string]bool{"a revocation": true, "a grant": false} {
		t.Run(name, func(t *testing.T) {
			w := newHubWorld(t)
			caller := w.hubs[0]
			var act op.Body = op.Revocation{Grants: caller.Uses}
			if !isMember {
				caller = &ledgertest.Author{Signer: ledgertest.Signer("stranger")}
				act = op.Grants{{Key: caller.Key(), Role: "observer", Scope: schema.EveryScope}}
			}
			hub, peer := w.newNode(w.founder), w.newNode(caller)
			hub.start(w.base...)
			peer.start(w.base...)

			w.costs.Fsync = time.Minute
			hub.write(w.founder.Signer, act, func(oplog.Pos) { t.Error("the save did not fail") })
			w.join(peer, hub)
			w.Run(3 * time.Second)
			if !hub.isSaving() || len(hub.engine.Peers()) != 1 {
				t.Fatal("the link did not open during the save")
			}
			w.costs, hub.failing = LaptopCosts, true
			hub.fs.SetHook(func(disktest.Call) error { return disktest.ErrInjected })
			for hub.isSaving() {
				w.Run(time.Second)
			}
			hub.fs.SetHook(nil)

			var written op.ID
			hub.write(w.founder.Signer, op.Merge{}, func(p oplog.Pos) { written = hub.log.ID(p) })
			w.Run(convergeWithin)
			if w.err != nil || written == (op.ID{}) {
				t.Fatalf("the hub did not write again: %v", w.err)
			}
			if hasRead := peer.history.Find(written) != 0; hasRead != isMember {
				t.Errorf("the peer is a member: %t; it has read a later write: %t", isMember, hasRead)
			}
		})
	}
}
