package tidewatch_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The writer is away during the drop, and has not met the laptop since.
func TestBugAckedByNamesAPeerThatHasDroppedTheGroup(t *testing.T) {
	knownbug.Expect(t, "acked-by-outlasts-drop")
	c := newCounty(t)
	laptop, dir := c.enrol("lead", "*")
	writer, _ := c.enrol("coordinator", "south")
	must(0, writer.AddPeer(must(laptop.Status()).Addrs[0]))
	result := must(addTask(t, writer, "south", "evacuate"))
	key, write := laptop.Key(), *result.Op
	isNamed := func() bool { return slices.Contains(must(writer.Op(t.Context(), write)).AckedBy, key) }
	eventually(t, "the laptop acknowledges the write", isNamed)
	await(t, c.hub, result)
	must(0, writer.Pause())
	laptop = c.onlyNorth(laptop, dir, c.hub)
	eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	if isNamed() {
		t.Fatal("acked_by names a peer that has deleted the write")
	}
}
