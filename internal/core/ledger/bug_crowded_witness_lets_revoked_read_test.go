package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Each of a stolen lead's puppets takes half of the room that the last has left.
func TestBugALeadsPuppetsSilenceAWitness(t *testing.T) {
	knownbug.Expect(t, "crowded-witness-lets-revoked-read")
	o := newOutsider(t)
	thief := in("north", o.enrol(o.founder, "thief", "lead", "north"))
	witness := o.follower(t, o.founder)
	for i := range 24 {
		puppet, planted := thief.Enrol(signer(fmt.Sprint("puppet", i)), "coordinator", "north")
		puppet.Partition = "north"
		victim, enrolment := puppet.Enrol(signer(fmt.Sprint("victim", i)), "observer", "north")
		flood := []op.Verified{planted, enrolment}
		for range chainLength / 32 {
			flood = append(flood, puppet.Revoke(victim))
		}
		witness.save(flood...)
	}
	witness.save(o.founder.Next(op.Revocation{Grants: thief.Uses}))
	witness.save(in("north", o.coordinator).Revoke(o.volunteer))
	o.hearFrom(witness)
	if o.letsIn() {
		t.Error("the revoked volunteer may read")
	}
}
