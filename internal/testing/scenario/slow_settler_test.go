package scenario

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

func TestACorrectionOnASlowClockBeatsAnotherSettlersCopy(t *testing.T) {
	d := openPlainDepot(t, false)
	d.say("carol: INSERT INTO stock (org, id, up_org, up, note) VALUES ('north', 'x', 'north', 'gym', 'wrong')")
	d.say("founder: DELETE FROM sites WHERE id = 'gym'")
	d.meet("founder", "carol", "cora")
	d.say("clock cora -10m")
	for _, name := range []string{"founder", "cora"} {
		settler := d.people[name]
		settlement := replica.Settlement{Conflict: d.conflictsOn(settler)[0].id, Set: map[string]op.Value{"up": op.Text("hall")}}
		settlement.Row = []op.Value{op.Text("north"), op.Text("y")}
		if !d.settle(settler, settlement, depotStep{}) {
			t.Fatalf("%s cannot apply the write", name)
		}
	}
	d.say("cora: UPDATE stock SET note = 'corrected'")
	d.meet("founder", "carol", "cora")
	if got := d.say("founder: SELECT note FROM stock")[0]; got != `note="corrected"` {
		t.Errorf("the row has %s", got)
	}
}
