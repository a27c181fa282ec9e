package judge

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/wire"
)

func TestOnlyATieThatCannotBeMadeExcusesARefusal(t *testing.T) {
	const refusal = `constraint failed: this would split rows that several devices have entered with different values: tasks ["north" "t1"] `
	const forbidden, unplaceable = refusal + "(use a device that may update it)", refusal + `(first set its "shelter" with UPDATE)`
	const north, south = 0, 1
	write := func(author byte, time, verb uint64, shelter string, anchors int) *model.Op {
		c := wire.Change{Table: app.Tasks, Verb: verb, Key: []wire.Value{"north", "t1"}, Anchors: make([]wire.Anchor, anchors)}
		c.Sets = []wire.Set{{Column: 2, Value: "south"}, {Column: 3, Value: shelter}}
		op := &wire.Op{Time: time, Changes: []wire.Change{c}}
		op.Author = wire.ID{author}
		return &model.Op{Op: op}
	}
	atGym, atHall := write(1, 1, wire.Insert, "gym", 0), write(2, 1, wire.Insert, "hall", 0)
	closeGym := app.Transaction{Statements: []app.Statement{{SQL: "DELETE FROM shelters", Params: []any{"south", "gym"}}}}
	for name, c := range map[string]struct {
		replica   int
		refusal   string
		ops       []*model.Op
		isExcused bool
	}{
		"another's row":    {south, forbidden, []*model.Op{atGym, atHall}, true},
		"its own row":      {north, forbidden, []*model.Op{atGym, atHall}, false},
		"one life":         {south, forbidden, []*model.Op{atGym, write(2, 1, wire.Update, "hall", 0)}, false},
		"lives that agree": {south, forbidden, []*model.Op{atGym, atGym}, false},
		"other parents":    {south, forbidden, []*model.Op{write(1, 1, wire.Insert, "barn", 0), atHall}, false},
		"anchored writes":  {north, unplaceable, []*model.Op{write(1, 1, wire.Insert, "gym", 1), write(2, 1, wire.Insert, "hall", 1)}, true},
		"earlier ties":     {north, unplaceable, []*model.Op{atGym, atHall, write(1, 0, wire.Update, "hall", 1), write(2, 0, wire.Update, "hall", 1)}, false},
	} {
		j := &judge{ops: map[string]*model.Op{}}
		for i, op := range c.ops {
			j.ops[fmt.Sprint(i)] = op
		}
		if got := j.lacksTie(c.replica, closeGym, c.refusal); got != c.isExcused {
			t.Errorf("%s: whether it is excused is %t", name, got)
		}
	}
}
