package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// The thief holds all up to its revocation, and refuses to serve a member who was enrolled after that.
func TestAThiefIsNotShownAGrantFromAfterItsRevocation(t *testing.T) {
	for _, story := range []string{"it calls", "it is called", "it calls under a fresh key"} {
		w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
		coordinator, stolen := w.enrol("coordinator", 1)[0], w.enrol("volunteer", 1)[0]
		w.base = append(w.base, coordinator.Revoke(stolen))
		newcomer, grant := coordinator.Enrol(ledgertest.Signer("newcomer"), "volunteer", group)
		if story == "it calls under a fresh key" {
			stolen.Signer = ledgertest.Signer("fresh")
		}
		thief, member := w.newNode(stolen), w.newNode(newcomer)
		member.isOnlyCalled = story != "it is called"
		var decoder wire.Decoder
		messages := 0
		w.onFrame = func(from, _ *node, frame []byte) {
			if from != member {
				return
			}
			for m, err := range decoder.Messages(frame) {
				messages++
				if _, isShown := m.(*wire.Credentials); isShown || err != nil {
					t.Errorf("when %s, the thief is sent %T, %v", story, m, err)
				}
			}
		}
		thief.start(w.base...)
		member.start(append(w.base, grant)...)
		w.join(thief, member)
		w.Run(30 * time.Second)
		if w.err != nil || messages == 0 {
			t.Errorf("the member sent %d messages: %v", messages, w.err)
		}
		w.close()
	}
}

// Neither knows the other as a member, and the one that is called cannot judge what the caller shows, since it lacks a schema change.
func TestACallerWhomAMemberVouchesForIsShownAGrant(t *testing.T) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	coordinators := w.enrol("coordinator", 2)
	change := w.founder.Next(op.Schema{Text: "CREATE ROLE guest GRANTED BY coordinator ALLOWANCE 256 KB"})
	guest, guestsGrant := coordinators[0].Enrol(ledgertest.Signer("guest"), "guest", group, change)
	newcomer, grant := coordinators[1].Enrol(ledgertest.Signer("newcomer"), "volunteer", group)
	caller, called := w.newNode(guest), w.newNode(newcomer)
	called.isOnlyCalled = true
	caller.start(slices.Concat(w.base, []op.Verified{change, guestsGrant})...)
	called.start(append(w.base, grant)...)
	w.join(caller, called)
	w.Run(30 * time.Second)
	if w.err != nil || caller.history.Find(grant.Op().ID) == 0 || called.history.Find(guestsGrant.Op().ID) == 0 {
		t.Errorf("the two have not synced: %v", w.err)
	}
}
