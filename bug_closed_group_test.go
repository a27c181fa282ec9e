package tidewatch_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A lead opens the group east, and a steward writes there while it is offline. Meanwhile the lead is revoked,
// with a cut that cancels the grant which opened the group. The steward's write is live, so every hub must
// show it, or else none may.
func TestBugALiveWriteInAGroupWhoseOpeningGrantIsCancelledReachesEveryHub(t *testing.T) {
	knownbug.Expect(t, "vanished-group")
	for name, keepNone := range map[string]bool{"control": false, "cancelled": true} {
		t.Run(name, func(t *testing.T) {
			c := newCounty(t)
			lead, _ := c.enrol("lead", "*")
			steward, _ := c.enrol("steward", "*")
			opened := must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "east"}))
			must(steward.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*opened.Op}}))
			must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*opened.Op}}))
			must(0, lead.Close())
			must(0, steward.Pause())
			write := *must(addTask(t, steward, "east", "evacuate")).Op
			revoked := must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: lead.Key(), KeepNone: keepNone}))
			must(0, steward.Resume())
			must(steward.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*revoked.Op}}))

			agree := func() bool { return fmt.Sprint(tasksOf(t, c.hub).Rows) == fmt.Sprint(tasksOf(t, steward).Rows) }
			if !closedGroupSoon(35*time.Second, agree) {
				ours, theirs := must(c.hub.Status()), must(steward.Status())
				t.Errorf("two linked hubs differ for good: %v and %v (the write is %s; synced %t and %t; equal state hashes: %t)",
					tasksOf(t, c.hub).Rows, tasksOf(t, steward).Rows, must(steward.Op(t.Context(), write)).Status,
					ours.Synced, theirs.Synced, ours.StateHash == theirs.StateHash)
			}
			later := *must(addTask(t, steward, "north", "later")).Op
			if !closedGroupSoon(10*time.Second, func() bool { return len(must(steward.Op(t.Context(), later)).AckedBy) > 0 }) {
				t.Error("the steward's later write in north is never acknowledged")
			}
		})
	}
}

// closedGroupSoon reports whether something comes about within that time.
func closedGroupSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
