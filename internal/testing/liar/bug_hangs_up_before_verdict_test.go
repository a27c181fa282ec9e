package liar

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A hangUpVictim works in a node's order: a step admits and flushes, and the save that follows admits what must go straight to the log.
type hangUpVictim struct{ honest }

func (h hangUpVictim) Step(now time.Time, queued func(engine.LinkID) int) ([]engine.Output, error) {
	h.Admit(now)
	out := h.Flush(now, queued)
	if h.history.Deferred() {
		h.history.Appending(func() { h.Admit(now) })
	}
	return out, save(now, h.history)
}

// docs/guarantees.md: "a member who lies can make each of its own peers store cancelled operations, once, until the lie
// shows and the link is closed".
//
// An observer offers an invalid grant that descends from a revoked key's operations. A grant is judged in a save, and
// the verdict is acted on in the next step. If the link has ended by then, the verdict is forgotten, and the key stays trusted.
func TestBugALiarWhoHangsUpBeforeTheVerdictIsNeverBlamed(t *testing.T) {
	knownbug.Expect(t, "hangs-up-before-verdict")
	const rounds, each = 4, 200
	for _, hangsUp := range []bool{false, true} {
		t.Run(fmt.Sprint("hangs up=", hangsUp), func(t *testing.T) {
			w := newWorld(t, 1)
			stolenKey, carrierKey := ledgertest.Signer("stolen"), ledgertest.Signer("carrier")
			stolen, grant := w.founder.Enrol(stolenKey, "volunteer", "g")
			_, carrierGrant := w.founder.Enrol(carrierKey, "observer", "g")
			w.base = append(w.base, grant, carrierGrant)
			before := ledgertest.New(t, w.base...)
			revoked, _ := NewPen(stolenKey, before.Ledger)
			carrier, _ := NewPen(carrierKey, before.Ledger)
			w.base = append(w.base, w.founder.Revoke(stolen))
			victim := w.honest(0)
			w.actors[0] = hangUpVictim{victim}
			held := victim.Log().Len()

			store := Store{}
			store.Add(revoked.Past...)
			store.Add(carrier.Past...)
			for range rounds {
				var last *op.Op
				for range each {
					last = store.Add(revoked.Next(ledgertest.Report("g", "gym", 1)))[0]
				}
				pen := carrier
				dealer := NewDealer(store, 0)
				dealer.Deal(pen.Next(op.Grants{{Key: carrierKey.Key(), Role: "steward", Scope: "*"}}, Parents(last)...))
				w.actors, w.keys = append(w.actors, dealer), append(w.keys, carrierKey.Key())
				link := w.link(0, len(w.actors)-1)
				for end := w.now.Add(5 * time.Second); w.closed[link] == nil; w.run(StepEvery) {
					if hangsUp && victim.Log().Find(last.ID) != 0 || w.now.After(end) {
						w.closed[link] = errHangUp
						victim.Disconnect(w.now, link)
					}
				}
				t.Logf("it stores %d more operations, and the link ended for: %v", victim.Log().Len()-held, w.closed[link])
			}
			if stored := victim.Log().Len() - held; stored > each {
				t.Errorf("one key has had %d cancelled operations stored, behind %d invalid ones", stored, rounds)
			}
		})
	}
}
