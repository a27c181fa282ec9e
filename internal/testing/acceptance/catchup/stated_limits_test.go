package catchup_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests hold what is safe about some of the limits in docs/guarantees.md: nothing is erased, and whoever is affected is told.

// Two members were cut off when the phone wrote. The hub, which has that write, is away when the phone's copy starts.
func TestACopyThatWritesWithoutAnAbsentPeersPartLosesNothingAndIsTold(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	one, _ := c.Enrol("lead", "*")
	other, _ := c.Enrol("lead", "*")
	earlier := must(AddTask(t, phone, "north", "earlier"))
	Eventually(t, "the hub acknowledges a write", func() bool { return len(must(phone.Op(t.Context(), *earlier.Op)).AckedBy) > 0 })
	Await(t, one, earlier)
	Await(t, other, earlier)
	must(0, errors.Join(phone.Close(), one.Pause(), other.Pause()))
	backup := BackUp(t, dir)
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))
	Await(t, c.Hub, must(AddTask(t, phone, "north", "original")))
	must(0, errors.Join(phone.Close(), c.Hub.Pause(), one.Resume(), other.Resume()))

	phone = c.Open(backup, tidewatch.Options{Copied: true, Peers: slices.Concat(must(one.Status()).Addrs, must(other.Status()).Addrs)})
	Eventually(t, "the copy writes", func() bool { return second(AddTask(t, phone, "north", "copy")) == nil })
	Link(c.Hub, phone)
	for _, db := range []*tidewatch.DB{phone, c.Hub} {
		Eventually(t, "both writes show", func() bool {
			return len(must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT id FROM tasks WHERE id IN ('original', 'copy')`, Stale: true})).Rows) == 2
		})
	}
	Eventually(t, "the phone says that it has forked", func() bool {
		return slices.ContainsFunc(must(phone.Status()).Alerts, func(a tidewatch.Alert) bool { return a.Kind == "forked" && a.Key == phone.Key() })
	})
}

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

// The only whole copy is lost during a first download, so the device holds all that there still is.
func TestAMemberWhoseOnlySourceIsLostSaysSoAndAnswersWhenItsOwnerAccepts(t *testing.T) {
	c, dir := newHub(t, clerksNotes), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "clerk", "*")
	addBulk(c)
	member := halfFill(c, dir)
	source := c.Hub.Key()
	must(0, c.Hub.Close())
	Eventually(t, "the member names its source", func() bool { return strings.Contains(must(member.Status()).Reason, source.Short()) })
	WantCode(t, tidewatch.ErrCatchingUp, second(member.Query(t.Context(), `SELECT 1`)))
	held := must(member.Status()).Position
	must(0, member.Close())

	member = c.Open(dir, tidewatch.Options{AcceptOldDisk: true})
	wantAnswer(t, member)
	if s := must(member.Status()); s.Position < held || s.Synced {
		t.Errorf("it had %d operations, and now has %d, with synced %t", held, s.Position, s.Synced)
	}
}
