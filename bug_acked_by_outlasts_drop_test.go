package tidewatch_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAckedByNamesAPeerThatHasDroppedTheGroup(t *testing.T) {
	knownbug.Expect(t, "acked-by-outlasts-drop")
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	key, write := laptop.Key(), *must(addTask(t, c.hub, "south", "evacuate")).Op
	isNamed := func() bool { return slices.Contains(must(c.hub.Op(t.Context(), write)).AckedBy, key) }
	eventually(t, "the laptop acknowledges the write", isNamed)
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	if isNamed() {
		t.Fatal("acked_by names a peer that has deleted the write")
	}
}
