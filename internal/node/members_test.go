package node

import (
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

func TestAStewardsPuppetsAreHubsOfItsFamilyUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	a := foundWith(t, `CREATE ROLE steward GRANTED BY founder; CREATE ROLE lead GRANTED BY steward;
		CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`)
	thief, puppet := a.enrolByFile("steward", "*"), op.GenerateSigner().Key()
	must(thief.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: puppet, Role: "lead", Scope: "*"}}}))
	must(0, carryAll(thief, a))
	if family := a.members.family(puppet); family != peering.FamilyOf(thief.key) || family == a.members.family(a.key) || a.interest().Hubs != 3 {
		t.Errorf("the puppet is of the family %x, among %d hubs", family, a.interest().Hubs)
	}
	must(a.Do(a.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: thief.key, KeepNone: true}}))
	if hubs := a.interest().Hubs; hubs != 1 {
		t.Errorf("%d hubs are left", hubs)
	}
}
