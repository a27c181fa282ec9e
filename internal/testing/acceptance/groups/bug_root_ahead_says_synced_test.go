package groups_test

import (
	"slices"
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAHubWhoseRootIsAheadOfAGroupIsNotSyncedThere(t *testing.T) {
	knownbug.Expect(t, "root-ahead-says-synced")
	c := NewCounty(t)
	hub, _ := c.Enrol("coordinator", "*")
	must(0, hub.Pause())
	north, _ := putRootAheadOfGroup(t.Context(), c)
	must(0, c.Hub.Pause())
	Link(north, hub)
	awaitSynced(t, north)
	if rows := must(north.Query(t.Context(), rootAheadOfGroup)); len(rows.Rows) > 0 && !slices.Contains(rows.UnsyncedGroups, "north") {
		t.Fatalf("on the word of a hub that lacks the task too, the north is synced: %+v", rows)
	}
}
