package judge

import (
	"testing"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/wire"
)

// A tally of 15 is entered again with 39. It forgets the 15 while a term about a concurrent operation is true.
func TestAViewHoldsOnlyTheOperationsOfItsAtForATerm(t *testing.T) {
	const tallies, handovers = 9, 2
	key := []wire.Value{"north", "t"}
	insert := func(amount int64) wire.Change {
		return wire.Change{Table: tallies, Verb: wire.Insert, Key: key, Sets: []wire.Set{{Column: handovers, Add: true, Value: amount}}}
	}
	for _, c := range []struct {
		isInAt, saysCancelled bool
		want                  int64
	}{{false, false, 54}, {false, true, 39}, {true, false, 39}, {true, true, 54}} {
		j := &judge{world: app.NewWorldUnder(1, 1, 2, false), ops: map[string]*model.Op{}}
		add := func(id wire.ID, parents []wire.ID, changes ...wire.Change) {
			op := &wire.Op{Kind: wire.Rows, Parents: parents, Changes: changes}
			op.Depth = uint64(1 + len(parents))
			j.ops[short(id)] = &model.Op{Op: op, ID: id}
		}
		first, named, second := wire.ID{1}, wire.ID{2}, wire.ID{3}
		again := insert(39)
		again.Entry, again.Ends = wire.Again, []wire.Dot{{Tag: [8]byte(first[:])}}
		again.Cause = [][]wire.Term{{{Op: named, Cancelled: c.saysCancelled}}}
		add(first, nil, insert(15))
		add(named, []wire.ID{first})
		add(second, []wire.ID{first}, again)

		at, from := j.past(short(second)), j.past(short(second), short(named))
		if c.isInAt {
			at = from
		}
		if got := j.viewFrom(at, from).Row(app.Row{int64(tallies), "north", "t"})[1+handovers]; got != c.want {
			t.Errorf("%+v: the tally is %v", c, got)
		}
	}
}
