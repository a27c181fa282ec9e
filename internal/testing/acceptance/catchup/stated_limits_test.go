package catchup_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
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

// The hub has a task of the north already. A member whose log is cut brings the first two of its four, and says that it lacks more.
func TestAMembersLossStopsNoWorkingHubAndBothAreToldUntilABackupBringsItBack(t *testing.T) {
	c := newHub(t, clerksTasks)
	memberDir, newDir := newClerk(c, "north"), newClerk(c, "north")
	offline := tidewatch.Options{Offline: true}
	stick := func(from *tidewatch.DB, readerDir string) []byte {
		var file bytes.Buffer
		must(0, from.Export(t.Context(), &file, tidewatch.Holdings{Key: new(must(tidewatch.DeviceKey(readerDir)))}))
		return file.Bytes()
	}
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 9, 'earlier')`))
	must(0, importInto(c, memberDir, stick(c.Hub, memberDir)))
	member := c.Open(memberDir, offline)
	for id, body := range []string{"first", "before", decaying, "after"} {
		must(member.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, id, body))
	}
	backup := exportOf(t, member)
	must(0, member.Close())
	decay(memberDir, decaying)
	must(0, os.Remove(filepath.Join(memberDir, "tables.db"))) // so that the start reads the whole log

	carry := func(file []byte, to *tidewatch.DB) (warning string) {
		return must(to.Import(t.Context(), bytes.NewReader(file), 0, nil)).Warning
	}
	member = c.Open(memberDir, offline)
	Eventually(t, "the member says what it lacks", func() bool {
		return slices.ContainsFunc(must(member.Status()).Alerts, func(a tidewatch.Alert) bool {
			return a.Kind == "incomplete" && strings.Contains(a.Message, `"north"`)
		})
	})
	part := stick(member, c.Dir)
	if warning := carry(part, c.Hub); !strings.Contains(warning, member.Key().Short()) || !strings.Contains(warning, `"north"`) {
		t.Errorf("the import warns %q, which does not name the member and its group", warning)
	}
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 10, 'later')`))
	newcomer := c.Open(newDir, offline)
	carry(stick(c.Hub, newDir), newcomer)
	wantAnswer(t, newcomer)
	WantRows(t, `[["north" 4]]`, TasksOf(t, newcomer))

	carry(backup, c.Hub)
	carry(stick(c.Hub, newDir), newcomer)
	WantRows(t, `[["north" 6]]`, TasksOf(t, newcomer))
	if warning := carry(part, c.Hub); warning != "" {
		t.Errorf("the hub has the lost tasks, and the import warns %q", warning)
	}
}
