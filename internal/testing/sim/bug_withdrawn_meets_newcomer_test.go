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

// One device was revoked, and the revocation has since been withdrawn. The other was enrolled by somebody who had heard
// only of the revocation. The first has no later grant to show, and the second shows nothing to a key that it knows as revoked.
func TestBugADeviceWhoseRevocationWasWithdrawnAndANewcomerNeverSync(t *testing.T) {
	knownbug.Expect(t, "withdrawn-meets-newcomer")
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	coordinators := w.enrol("coordinator", 2)
	north, south := coordinators[0], coordinators[1]
	found, grant := north.Enrol(ledgertest.Signer("found again"), "volunteer", group)
	revocation := north.Revoke(found)
	w.base = append(w.base, grant, revocation)
	withdrawal := north.Next(op.Withdrawal{Revocation: revocation.Op().ID}, revocation)
	newcomer, firstGrant := south.Enrol(ledgertest.Signer("newcomer"), "volunteer", group, revocation)

	a, b := w.newNode(found), w.newNode(newcomer)
	a.start(slices.Concat(w.base, []op.Verified{withdrawal})...)
	b.start(slices.Concat(w.base, []op.Verified{firstGrant})...)
	w.join(a, b)
	w.Run(time.Minute)
	if w.err != nil {
		t.Fatal(w.err)
	}
	if a.history.Find(firstGrant.Op().ID) == 0 || b.history.Find(withdrawal.Op().ID) == 0 {
		t.Errorf("neither has anything of the other's: one is told %q, and the other %q", a.engine.Peers()[0].Refusal, b.engine.Peers()[0].Refusal)
	}
}
