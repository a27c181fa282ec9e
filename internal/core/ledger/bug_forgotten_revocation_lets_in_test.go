package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// What the volunteer shows cancels its second revocation, and the withdrawal of its first. Many withdrawals have come since.
func TestBugAKeyIsLetInPastARevocationThatWasWithdrawnLongAgo(t *testing.T) {
	knownbug.Expect(t, "forgotten-revocation-lets-in")
	g := newGroup()
	lead := g.enrol(g.founder, "other", "lead", "a")
	helper := g.enrol(lead, "helper", "coordinator", "a")
	g.add(helper.Next(op.Withdrawal{Revocation: g.add(lead.Revoke(g.volunteer)).Op().ID}))
	g.add(helper.Revoke(g.volunteer))
	shown := lead.Revoke(helper)
	for i := range 256 {
		bystander := g.enrol(g.founder, fmt.Sprint("bystander ", i), "volunteer", "a")
		g.add(g.founder.Next(op.Withdrawal{Revocation: g.add(g.founder.Revoke(bystander)).Op().ID}))
	}

	r := g.replica(t)
	if a := r.AccessBy(g.volunteer.Key(), append(g.ops[1:4:4], shown)); a.Member {
		t.Errorf("with the revocation shown, its access is %+v", a)
	}
	r.Add(shown)
	if a := r.Access(g.volunteer.Key()); a.Member {
		t.Errorf("with the revocation held, its access is %+v", a)
	}
}
