package catchup_test

import (
	"slices"
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The writer is away during the drop, and has not met the laptop since.
func TestBugAckedByNamesAPeerThatHasDroppedTheGroup(t *testing.T) {
	knownbug.Expect(t, "acked-by-outlasts-drop")
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	writer, _ := c.Enrol("coordinator", "south")
	must(0, writer.AddPeer(must(laptop.Status()).Addrs[0]))
	result := must(AddTask(t, writer, "south", "evacuate"))
	key, write := laptop.Key(), *result.Op
	isNamed := func() bool { return slices.Contains(must(writer.Op(t.Context(), write)).AckedBy, key) }
	Eventually(t, "the laptop acknowledges the write", isNamed)
	Await(t, c.Hub, result)
	must(0, writer.Pause())
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })
	if isNamed() {
		t.Fatal("acked_by names a peer that has deleted the write")
	}
}
