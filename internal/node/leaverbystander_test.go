package node

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

func TestACutThatCancelsALeaversWorkMustBeConfirmed(t *testing.T) {
	a := foundWith(t, `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead;
		CREATE TABLE notes (id TEXT PRIMARY KEY, body BLOB); CREATE POLICY anything ON notes USING (has_role('clerk', id));`)
	lead := a.enrolByFile("lead", "*")
	leaver := lead.enrolByFile("clerk", "a")
	enrolment := must(lead.Status()).Heads
	must(lead.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: leaver.key, Role: "clerk", Scope: "b"}}}))
	must(0, carryAll(lead, leaver))
	work := leaver.note("b")
	must(0, carryAll(leaver, a))
	must(a.Do(a.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: leaver.key, KeepAll: true}}))
	a.wantNotes("b", work)

	_, err := a.Do(a.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: lead.key, KeepThrough: enrolment}})
	if !errors.Is(err, schema.ErrConstraint) {
		t.Errorf("the revocation gave %v, and the notes are %q", err, must(a.notes()))
	}
}
