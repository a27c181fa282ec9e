package tidewatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// plantedGrantsStory has the lead of the south give useless grants to the key of a member who has
// nothing to do with it. That member must go on reading the north.
func plantedGrantsStory(t *testing.T, role, scope string, planted int) {
	c := newCounty(t)
	ctx := t.Context()
	victim, _ := c.enrol(role, scope)
	thief, _ := c.enrol("lead", "south")
	grants := slices.Repeat([]tidewatch.Grant{{Key: victim.Key(), Role: "coordinator", Scope: "south"}}, planted)
	made := must(thief.Grant(ctx, grants...))
	for _, db := range []*tidewatch.DB{c.hub, victim} {
		eventually(t, "the grants have spread", func() bool { return second(db.Op(ctx, *made.Op)) == nil })
	}

	must(addTask(t, c.hub, "north", "second"))
	var rows tidewatch.Rows
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		rows = must(victim.Read(ctx, tidewatch.Query{SQL: `SELECT count(*) FROM tasks WHERE org = 'north'`, Stale: true}))
		if fmt.Sprint(rows.Rows) == "[[2]]" {
			return
		}
	}
	t.Fatalf("a %s with a live grant for %q counts %v of the north's 2 tasks; it follows %v, and says synced: %v",
		role, scope, rows.Rows, rows.Groups, rows.Synced)
}

// plantedGrantsByACoordinator shows that a coordinator's allowance is enough, on three branches.
func plantedGrantsByACoordinator(t *testing.T) {
	founderKey := ledgertest.Signer("planted grants", "founder")
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, founderKey)
	founder := ledgertest.Founder(founderKey, genesis)
	steward, stewardGrant := founder.Enrol(ledgertest.Signer("planted grants", "steward"), "steward", "*")
	thief, thiefGrant := founder.Enrol(ledgertest.Signer("planted grants", "thief"), "coordinator", "south")
	r := ledgertest.New(t, genesis, stewardGrant, thiefGrant)
	for i := range int64(3) {
		branch := *thief
		branch.Partition, branch.Time = "south", i
		r.Add(branch.Next(slices.Repeat(op.Grants{{Key: steward.Key(), Role: "observer", Scope: "south"}}, 1400)))
	}
	if access := r.Access(steward.Key()); !access.All {
		t.Errorf("a steward with the scope * may read only %v", access.Groups)
	}
}

func TestBugPlantedGrantsTakeNoGroupAway(t *testing.T) {
	knownbug.Expect(t, "planted-grants")
	t.Run("control: 4095 grants", func(t *testing.T) { plantedGrantsStory(t, "volunteer", "north", 4095) })
	t.Run("a volunteer of the north", func(t *testing.T) { plantedGrantsStory(t, "volunteer", "north", 4096) })
	t.Run("a steward", func(t *testing.T) { plantedGrantsStory(t, "steward", "*", 4096) })
	t.Run("by a coordinator", plantedGrantsByACoordinator)
}
