package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// Two devices were revoked, and each has heard only of the withdrawal of its own revocation.
func TestTwoDevicesThatTakeEachOtherForRevokedSync(t *testing.T) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	coordinators, volunteers := w.enrol("coordinator", 2), w.enrol("volunteer", 2)
	var withdrawals []op.Verified
	for i, coordinator := range coordinators {
		revocation := coordinator.Revoke(volunteers[i])
		w.base = append(w.base, revocation)
		withdrawals = append(withdrawals, coordinator.Next(op.Withdrawal{Revocation: revocation.Op().ID}))
	}
	a, b := w.newNode(volunteers[0]), w.newNode(volunteers[1])
	a.start(slices.Concat(w.base, withdrawals[:1])...)
	b.start(slices.Concat(w.base, withdrawals[1:])...)
	w.join(a, b)
	w.Run(time.Minute)
	if w.err != nil || a.history.Find(withdrawals[1].Op().ID) == 0 || b.history.Find(withdrawals[0].Op().ID) == 0 {
		t.Errorf("neither has anything of the other's: %v", w.err)
	}
}

// The newcomer lacks the cut of the revocation that reinstated its peer, and so cannot judge it.
func TestADeviceWhoseReinstatementCannotBeJudgedNeedsNoThird(t *testing.T) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	coordinators, lead, found := w.enrol("coordinator", 2), w.enrol("lead", 1)[0], w.enrol("volunteer", 1)[0]
	south, thief := coordinators[0], coordinators[1]
	owner := *thief
	kept := owner.Next(ledgertest.Shelter(group, "kept"))
	revocation := thief.Revoke(found)
	lifter := lead.Revoke(thief, kept)
	w.base = append(w.base, revocation)
	newcomer, firstGrant := south.Enrol(ledgertest.Signer("newcomer"), "volunteer", group, revocation)

	a, b := w.newNode(found), w.newNode(newcomer)
	a.start(slices.Concat(w.base, []op.Verified{kept, lifter})...)
	b.start(slices.Concat(w.base, []op.Verified{firstGrant})...)
	w.join(a, b)
	w.Run(30 * time.Second)
	if w.err != nil || a.history.Find(firstGrant.Op().ID) == 0 || b.history.Find(lifter.Op().ID) == 0 {
		t.Errorf("neither has anything of the other's: %v", w.err)
	}
}
