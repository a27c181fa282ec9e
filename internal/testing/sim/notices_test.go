package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A thief gives another group notice of a revocation on a branch that its own group never sees. It is then revoked with
// a cut which, for all that an outsider can tell, keeps that. The victim must be let in again once a hub is in reach.
func TestANoticeThatAThiefForgedFallsWithIt(t *testing.T) {
	w := newWorldOf(examples.FloodGroups, 1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	enrol := func(name, role, scope string) *ledgertest.Author {
		a, grant := w.founder.Enrol(ledgertest.Signer(name), role, scope)
		w.base = append(w.base, grant)
		return a
	}
	inSouth := func(a *ledgertest.Author) *ledgertest.Author {
		return &ledgertest.Author{Signer: a.Signer, DB: a.DB, Uses: a.Uses, Partition: "south"}
	}
	lead, outsider := enrol("lead", "lead", "*"), enrol("outsider", "coordinator", "north")
	honest, thief := enrol("honest", "coordinator", "south"), enrol("thief", "coordinator", "south")
	victim, grant := inSouth(honest).Enrol(ledgertest.Signer("victim"), "volunteer", "south")
	kept, forged := inSouth(thief).Next(op.Merge{}), inSouth(thief).Revoke(victim)
	revocation := lead.Next(op.Revocation{Grants: thief.Uses, Marks: []op.Mark{kept.Op().Mark()}})

	north, liar, hub := w.newNode(outsider), w.newNode(thief), w.newNode(lead)
	north.start(w.base...)
	liar.start(slices.Concat(w.base, []op.Verified{grant, forged})...)
	hub.start(slices.Concat(w.base, []op.Verified{grant, kept, revocation})...)
	isLetIn := func() bool { return north.history.Access(victim.Key(), limit.Rules, []op.Verified{grant}).Member }
	w.join(north, liar)
	w.Run(10 * time.Second)
	if w.err != nil || isLetIn() {
		t.Fatalf("the thief's notice has not come: %v", w.err)
	}
	w.join(north, hub)
	w.Run(30 * time.Second)
	if w.err != nil || !isLetIn() {
		t.Errorf("the victim is still locked out: %v", w.err)
	}
}
