package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// One device was revoked, and has since been given a new grant. The other was enrolled after the revocation,
// by somebody who had not heard of the new grant. Both are honest and live members, and they are linked.
func TestBugAReinstatedDeviceAndANewcomerNeverSync(t *testing.T) {
	knownbug.Expect(t, "reinstated-meets-newcomer")
	t.Run("control", func(t *testing.T) { reinstatedMeetsNewcomer(t, false) })
	t.Run("reinstated", func(t *testing.T) { reinstatedMeetsNewcomer(t, true) })
}

func reinstatedMeetsNewcomer(t *testing.T, wasRevoked bool) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	coordinators, key := w.enrol("coordinator", 2), ledgertest.Signer("found again")
	north, south := coordinators[0], coordinators[1]
	if wasRevoked {
		lost, grant := north.Enrol(key, "volunteer", group)
		w.base = append(w.base, grant, north.Revoke(lost))
	}
	seen := w.base[len(w.base)-1]
	back, newGrant := north.Enrol(key, "volunteer", group, seen)
	newcomer, firstGrant := south.Enrol(ledgertest.Signer("newcomer"), "volunteer", group, seen)

	a, b := w.newNode(back), w.newNode(newcomer)
	a.start(slices.Concat(w.base, []op.Verified{newGrant})...)
	b.start(slices.Concat(w.base, []op.Verified{firstGrant})...)
	if !a.ledger.Access(back.Key()).Member || !b.ledger.Access(newcomer.Key()).Member {
		t.Fatal("each should know itself to be a member")
	}
	w.join(a, b)
	for range 5 { // A new link changes nothing.
		w.Run(2 * time.Minute)
		a.Links()[0].Break(0)
	}
	w.Run(time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if a.history.Find(firstGrant.Op().ID) == 0 || b.history.Find(newGrant.Op().ID) == 0 {
		t.Errorf("after ten minutes neither has anything of the other's: one is told %q, and the other %q", a.engine.Peers()[0].Refusal, b.engine.Peers()[0].Refusal)
	}
}
