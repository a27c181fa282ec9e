package catchup_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The writer is away during the drop.
func TestAWriterThatMissedADropIsToldAtTheNextLinkAndItsWriteIsHeldElsewhere(t *testing.T) {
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
	must(c.Hub.Op(t.Context(), write))
	Link(writer, laptop)
	Eventually(t, "the acknowledgement is taken back", func() bool { return !isNamed() })
}

// The writer is away during the drop, and still counts on the laptop. The hub, on whose word the laptop drops the group, is then lost.
func TestADropKeepsWhatItHasAcknowledgedToAnAbsentWriter(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	writer, _ := c.Enrol("coordinator", "south")
	survivor, _ := c.Enrol("lead", "*")
	must(0, survivor.Pause())
	Await(t, writer, must(AddTask(t, c.Hub, "south", "its parent")))
	must(0, writer.AddPeer(must(laptop.Status()).Addrs[0]))
	result := must(AddTask(t, writer, "south", "evacuate"))
	Eventually(t, "the laptop acknowledges the write", func() bool {
		return slices.Contains(must(writer.Op(t.Context(), *result.Op)).AckedBy, laptop.Key())
	})
	Await(t, c.Hub, result)
	must(0, writer.Pause())
	later := must(AddTask(t, c.Hub, "south", "by a writer who is told"))
	Await(t, laptop, later)
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return must(laptop.Status()).Synced && laptop.DropGroup(t.Context(), "south") == nil })
	must(0, c.Hub.Close())

	importDropped(t, survivor, dir)
	if _, err := survivor.Op(t.Context(), *result.Op); err != nil {
		t.Errorf("the laptop's disk does not give back the write that it acknowledged: %v", err)
	}
	WantCode(t, tidewatch.ErrNotFound, second(survivor.Op(t.Context(), *later.Op)))
}
