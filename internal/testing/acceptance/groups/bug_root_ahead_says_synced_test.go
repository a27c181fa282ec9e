package groups_test

import (
	"slices"
	"testing"
	"time"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAGroupThatItsRootIsAheadOfIsNotSyncedWithAnotherThatLacksAsMuch(t *testing.T) {
	knownbug.Expect(t, "root-ahead-says-synced")
	c := NewCounty(t)
	neighbour, dir := c.Enrol("volunteer", "north")
	neighbour = OnlyNorth(c, neighbour, dir)
	north, _ := putRootAheadOfGroup(t.Context(), c)
	Link(north, neighbour)
	for end := time.Now().Add(Convergence); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		rows, err := north.Query(t.Context(), rootAheadOfGroup)
		if err == nil && len(rows.Rows) > 0 && !slices.Contains(rows.UnsyncedGroups, "north") {
			t.Fatalf("the north is synced without the task: %+v", rows)
		}
	}
}
