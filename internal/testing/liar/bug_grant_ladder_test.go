package liar

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Each branch of a revoked coordinator's key enrols a puppet, and descends from the last puppet's
// write. A puppet may name the branch that made its grant, so all are valid, and one live write carries them in.
func TestBugGrantsLetOneWriteCarryInAnyNumberOfBranches(t *testing.T) {
	knownbug.Expect(t, "grant-ladder")
	const branches, fewBranches = 3000, 1000 // the second is the bar of bench equivocate with colluders
	w := newWorld(t, 2)
	carrier, thief := w.enrol("observer", "carrier"), w.enrol("coordinator", "thief")
	w.base = append(w.base, w.founder.Revoke(thief))
	victim := w.honest(0)
	held := victim.Log().Len()
	store := Store{}
	for _, v := range w.base {
		store.Add(v.Op())
	}
	var before []op.Verified
	for i := range branches {
		puppet, grant := forkOf(thief).Enrol(ledgertest.Signer("puppet", i), "observer", "g", before...)
		before = []op.Verified{puppet.Next(op.Merge{})}
		store.Add(grant.Op(), before[0].Op())
	}
	dealer := NewDealer(store, 0)
	dealer.Deal(carrier.Next(op.Merge{}, before...).Op())
	w.actors, w.keys = append(w.actors, dealer), append(w.keys, carrier.Key())
	w.link(0, 1)
	w.run(30 * time.Second)
	if stored := victim.Log().Len() - held; stored > 2*fewBranches {
		t.Errorf("the replica stores %d operations, half of them branches of one revoked key", stored)
	}
}
