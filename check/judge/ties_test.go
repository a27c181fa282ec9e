package judge

import (
	"testing"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/wire"
)

func TestOnlyAnothersRowOfSeveralLivesExcusesARefusal(t *testing.T) {
	const refusal = `constraint failed: this would split rows that several devices have entered with different values: tasks ["north" "t1"] (use a device that may update it)`
	insert := &model.Op{Op: &wire.Op{Changes: []wire.Change{{Table: app.Tasks, Verb: wire.Insert, Key: []wire.Value{"north", "t1"}}}}}
	j := &judge{ops: map[string]*model.Op{"first": insert}}
	if j.lacksTie(1, refusal) {
		t.Error("a row of one life excuses it")
	}
	j.ops["second"] = insert
	if ofSouth, ofNorth := j.lacksTie(1, refusal), j.lacksTie(0, refusal); !ofSouth || ofNorth {
		t.Errorf("the south is excused: %t, and the north: %t", ofSouth, ofNorth)
	}
}
