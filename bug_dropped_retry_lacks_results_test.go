package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugTheRetryOfAWriteInADroppedGroupLacksItsResults(t *testing.T) {
	knownbug.Expect(t, "dropped-retry-lacks-results")
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	request := tidewatch.Transaction{
		Statements: []tidewatch.Statement{{SQL: `UPDATE tasks SET priority = 1 WHERE org = 'south' RETURNING id`}},
		RequestID:  "south",
	}
	first := must(laptop.Write(t.Context(), request))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	must(0, laptop.Ready(t.Context()))
	if again := must(laptop.Write(t.Context(), request)); len(again.Results) != len(first.Results) {
		t.Fatalf("the retry has the results %v, and the first answer had %v", again.Results, first.Results)
	}
}
