package sim

import (
	"fmt"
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

// Coordinators who have revoked many volunteers are retired, with a cut that keeps all that. Their notices fall with them,
// so the hub's must be there first: at a device that is linked to the hub, and at one that links to that device later.
func TestNewNoticesComeAheadOfTheirFirstIssuersRetirement(t *testing.T) {
	w := newWorldOf(examples.FloodGroups, 1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	enrol := func(name, role, scope string) *ledgertest.Author {
		a, grant := w.founder.Enrol(ledgertest.Signer(name), role, scope)
		w.base = append(w.base, grant)
		return a
	}
	lead := enrol("lead", "lead", "*")
	hub, near, far := w.newNode(lead), w.newNode(enrol("near", "coordinator", "north")), w.newNode(enrol("far", "coordinator", "north"))
	groupOf := func(i int) string { return fmt.Sprint("group", i%5) }
	var revokers []*ledgertest.Author
	for i := range 40 {
		revokers = append(revokers, enrol(fmt.Sprint("revoker", i), "coordinator", groupOf(i)))
	}
	for _, n := range []*node{hub, near, far} {
		n.start(w.base...)
	}
	w.join(near, hub)

	var retirement op.Revocation
	lastRevoked := map[op.Key]op.Verified{} // each coordinator's, with its grant
	for i, revoker := range revokers {
		author := &ledgertest.Author{Signer: revoker.Signer, DB: revoker.DB, Uses: revoker.Uses, Partition: groupOf(i)}
		var history []op.Verified
		var volunteer *ledgertest.Author
		var grant op.Verified
		for j := range 60 {
			volunteer, grant = author.Enrol(ledgertest.Signer(fmt.Sprint("volunteer", i, j)), "volunteer", groupOf(i))
			history = append(history, grant, author.Revoke(volunteer))
		}
		lastRevoked[volunteer.Key()] = grant
		retirement.Grants = append(retirement.Grants, revoker.Uses...)
		retirement.Marks = append(retirement.Marks, history[len(history)-1].Op().Mark())

		issuer := w.newNode(revoker)
		issuer.start(slices.Concat(w.base, history)...)
		w.join(hub, issuer)
		w.join(far, issuer)
		w.Run(3 * time.Second)
		issuer.stop(nil, 0)
	}
	slices.SortFunc(retirement.Grants, op.GrantRef.Compare)
	slices.SortFunc(retirement.Marks, op.Mark.Compare)

	watch := func(name string, n *node) {
		for step := range 250 {
			for key, grant := range lastRevoked {
				if _, isNoticed := n.history.Notices().AccessBy(key, []op.Verified{grant}); !isNoticed || w.err != nil {
					t.Fatalf("after %d ms the %s device has no notice of a revocation: %v", 20*step, name, w.err)
				}
			}
			w.Run(20 * time.Millisecond)
		}
		if n.history.Access(revokers[0].Key(), limit.Rules, nil).Member {
			t.Fatalf("the %s device has not heard of the retirement", name)
		}
	}
	hub.importOps([]op.Verified{lead.Next(retirement)})
	watch("near", near)
	w.join(far, near)
	watch("far", far)
}
