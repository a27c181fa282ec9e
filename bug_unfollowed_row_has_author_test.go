package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugARowOfAGroupThatIsNotFollowedHasAnAuthor(t *testing.T) {
	knownbug.Expect(t, "unfollowed-row-has-author")
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	await(t, laptop, must(addTask(t, c.hub, "south", "second")))
	laptop = c.onlyNorth(laptop, dir, c.hub)
	must(0, laptop.Ready(t.Context()))
	rows := must(laptop.Query(t.Context(), `SELECT 1 WHERE tidewatch_author('tasks', 'south', 'second') IS NOT NULL`))
	if len(rows.Rows) > 0 {
		t.Fatalf("an answer that covers %v names the author of a row of the south", rows.Groups)
	}
}
