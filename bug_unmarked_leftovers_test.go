package tidewatch_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// unmarkedLeftoversStory has the founder revoke a coordinator with too tight a cut, and withdraw that
// later. The founder also tightens a policy, long after it has seen the coordinator's task.
// So the task must be back at the end.
func unmarkedLeftoversStory(t *testing.T, tightensMeanwhile bool) {
	c := newCounty(t)
	ctx := t.Context()
	coordinator, _ := c.enrol("coordinator", "north")
	task := must(addTask(t, coordinator, "north", "honest"))
	eventually(t, "the hub has the task", func() bool { return second(c.hub.Op(ctx, *task.Op)) == nil })
	key := coordinator.Key()
	must(0, coordinator.Close())

	const manage = "CREATE POLICY manage ON tasks FOR ALL USING (has_role('coordinator', org))"
	tighten := tidewatch.Action{Schema: strings.Replace(examples.FloodGroups, manage, strings.Replace(manage, "coordinator", "lead", 1), 1)}
	revocation := must(c.hub.Revoke(ctx, tidewatch.Revocation{Key: key, KeepNone: true}))
	if tightensMeanwhile {
		if must(c.hub.DryRun(ctx, tighten)).Warning != "" {
			return // The founder has been told.
		}
		must(c.hub.Do(ctx, tighten))
	}
	must(c.hub.Do(ctx, tidewatch.Action{Withdraw: revocation.Op}))
	if !tightensMeanwhile {
		must(c.hub.Do(ctx, tighten))
	}

	rows := must(c.hub.Read(ctx, tidewatch.Query{SQL: `SELECT id FROM tasks WHERE org = 'north' ORDER BY id`, Stale: true}))
	if got := fmt.Sprint(rows.Rows); got != `[["first"] ["honest"]]` {
		t.Errorf("after the withdrawal the north has the tasks %s, since %s", got, must(c.hub.Explain(ctx, *task.Op)).Reason)
	}
}

func TestBugATightCutLosesNothingToALaterPolicy(t *testing.T) {
	knownbug.Expect(t, "unmarked-leftovers")
	t.Run("control: the policy changes after the withdrawal", func(t *testing.T) { unmarkedLeftoversStory(t, false) })
	t.Run("the policy changes before it", func(t *testing.T) { unmarkedLeftoversStory(t, true) })
}
