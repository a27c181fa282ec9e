package tidewatch_test

import (
	"bytes"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// unhashedGroupStory gives a hub one more live task, in a group whose only grant in the root may
// have been cancelled. If its tables change, its state hash must.
func unhashedGroupStory(t *testing.T, cancel bool) {
	c := newCounty(t)
	ctx := t.Context()
	thief, _ := c.enrol("steward", "*")
	honest, _ := c.enrol("steward", "*")
	opened := must(thief.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "lead", Scope: "east"}))
	for _, db := range []*tidewatch.DB{c.hub, honest} {
		eventually(t, "the grant has spread", func() bool { return second(db.Op(ctx, *opened.Op)) == nil })
	}
	must(0, honest.Pause())
	must(addTask(t, honest, "east", "sandbags"))
	must(c.hub.Revoke(ctx, tidewatch.Revocation{Key: thief.Key(), KeepNone: cancel}))

	rowsBefore, hashBefore := tasksOf(t, c.hub), must(c.hub.Status()).StateHash
	var file bytes.Buffer
	must(0, honest.Export(ctx, &file, tidewatch.Holdings{}))
	must(c.hub.Import(ctx, &file, 0, nil))
	rows, hash := tasksOf(t, c.hub), must(c.hub.Status()).StateHash
	if fmt.Sprint(rows.Rows) != fmt.Sprint(rowsBefore.Rows) && hash == hashBefore {
		t.Errorf("the state hash is %s both for the tasks %v and for %v; the answer claims to cover the groups %v",
			hash.Short(), rowsBefore.Rows, rows.Rows, rows.Groups)
	}
	if report := must(c.hub.Verify(ctx, nil)); report.StateHash != hash {
		t.Errorf("status gives the state hash %s, and verify %s", hash.Short(), report.StateHash.Short())
	}
}

func TestBugTheStateHashCoversEveryRowThatShows(t *testing.T) {
	knownbug.Expect(t, "unhashed-group")
	t.Run("control: the group's grant is kept", func(t *testing.T) { unhashedGroupStory(t, false) })
	t.Run("the group's only grant is cancelled", func(t *testing.T) { unhashedGroupStory(t, true) })
}
