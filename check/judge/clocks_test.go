package judge

import (
	"testing"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

func TestOnlyALiarsClaimThatIsStillAheadExcusesARefusal(t *testing.T) {
	// The record began when the clocks said 5,000, and the request was made at 15,000.
	refusal := &record.Event{Begin: 10_000_000, Detail: `shelters ["south" "s1"]: under rules 1, a write that follows these clocks, which are ahead`}
	for name, c := range map[string]struct {
		rules     uint64
		row       string
		anchor    wire.Anchor
		isHonest  bool
		isExcused bool
	}{
		"a claim":          {1, "s1", wire.Anchor{Time: 14_000, Excess: 2500}, false, true},
		"later rules":      {2, "s1", wire.Anchor{Time: 14_000, Excess: 2500}, false, false},
		"another row":      {1, "s2", wire.Anchor{Time: 14_000, Excess: 2500}, false, false},
		"a time now past":  {1, "s1", wire.Anchor{Time: 12_000, Excess: 2500}, false, false},
		"a plain anchor":   {1, "s1", wire.Anchor{Time: 17_000, Excess: 1}, false, false},
		"an honest writer": {1, "s1", wire.Anchor{Time: 14_000, Excess: 2500}, true, false},
	} {
		world := app.NewWorldUnder(c.rules, 1, 1, false)
		claim := &wire.Op{Changes: []wire.Change{{Table: app.Shelters, Key: []wire.Value{"south", c.row}, Anchors: []wire.Anchor{c.anchor}}}}
		if c.isHonest {
			claim.Author = world.Replicas[0].ID()
		}
		ops := map[string]*model.Op{"claim": {Op: claim}, "write": {Op: &wire.Op{Time: 6000}}}
		j := &judge{world: world, ops: ops, sent: map[string]int64{"write": 1_000_000}}
		if got := j.followsClaimedTime(refusal); got != c.isExcused {
			t.Errorf("%s: whether it is excused is %t", name, got)
		}
	}
}
