package tidewatch_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The hub's write in the north comes after its backlog in the south, where the laptop has yet to send a write.
// There are several rounds, since the hub could acknowledge that write before the laptop has pulled anything.
func TestBugAnUnsentWriteHasTheBacklogOfItsGroupFetchedFirst(t *testing.T) {
	knownbug.Expect(t, "unsent-write-starves-followed-group")
	c := newCounty(t)
	for round := range 5 {
		laptop, dir := c.enrol("lead", "*")
		must(0, laptop.Pause())
		must(addTask(t, laptop, "south", fmt.Sprint("unsent", round)))
		backlog := *must(addTask(t, c.hub, "south", fmt.Sprint("backlog", round))).Op
		urgent := *must(addTask(t, c.hub, "north", fmt.Sprint("urgent", round))).Op

		laptop = c.onlyNorth(laptop, dir, c.hub)
		awaitOp(t, laptop, urgent)
		if second(laptop.Op(t.Context(), backlog)) == nil {
			t.Fatal("the north's write has waited behind the south's backlog")
		}
	}
}
