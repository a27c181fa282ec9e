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
func TestAMembersLossStopsNoWorkingHubWhichIsToldUntilABackupBringsItBack(t *testing.T) {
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
	member = c.Open(memberDir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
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
	if !doubts(c.Hub, member.Key()) || doubts(newcomer, c.Hub.Key()) {
		t.Errorf("the hub's alerts are %v, and the newcomer's %v", must(c.Hub.Status()).Alerts, must(newcomer.Status()).Alerts)
	}

	carry(backup, c.Hub)
	carry(stick(c.Hub, newDir), newcomer)
	WantRows(t, `[["north" 6]]`, TasksOf(t, newcomer))
	if doubts(c.Hub, member.Key()) || doubts(newcomer, c.Hub.Key()) {
		t.Error("an alert outlasts the loss")
	}
	if warning := carry(part, c.Hub); warning != "" {
		t.Errorf("the hub has the lost tasks, and the import warns %q", warning)
	}
}

// The first of two unsent writes decays, so the second can never leave the salvage file.
func TestGivingUpLostWorkEndsARepairThatHasStrandedAnOwnWrite(t *testing.T) {
	founder, dir := foundNotes(t)
	addNote(t, founder, 1, decaying)
	addNote(t, founder, 2, "stranded")
	must(0, founder.Close())
	decay(dir, decaying)

	founder = OpenOffline(t, dir)
	must(0, errors.Join(founder.GiveUpLostWork(t.Context()), founder.Close()))
	founder = OpenOffline(t, dir)
	wantAnswer(t, founder)
	if reason := must(founder.Status()).Reason; reason != "" {
		t.Fatalf("its owner has given the work up, and it says: %s", reason)
	}
	exportOf(t, founder)
	if report := must(founder.Verify(t.Context(), nil)); !report.OK {
		t.Errorf("verify finds %q", report.Problems)
	}
	if !bytes.Contains(must(os.ReadFile(filepath.Join(dir, "salvage"))), []byte("stranded")) {
		t.Error("the stranded write is gone")
	}
}
