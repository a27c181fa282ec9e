package catchup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAFileRevivesNoLossThatWasGivenUp(t *testing.T) { hearOfALossAgain(t, false) }

func TestAfterARestartAFileRevivesNoLossThatWasGivenUp(t *testing.T) { hearOfALossAgain(t, true) }

// A member's file says that it has lost a task. The hub imports that file before its owner gives the task up, and again afterwards.
func hearOfALossAgain(t *testing.T, restarts bool) {
	c, ctx := newHub(t, clerksTasks), t.Context()
	dir := newClerk(c, "north")
	must(c.Hub.Exec(ctx, `INSERT INTO tasks VALUES ('north', 9, 'earlier')`))
	must(0, importInto(c, dir, exportOf(t, c.Hub)))
	member := OpenOffline(t, dir)
	for id, body := range []string{"before", decaying, "after"} {
		must(member.Exec(ctx, `INSERT INTO tasks VALUES ('north', ?, ?)`, id, body))
	}
	must(0, member.Close())
	decay(dir, decaying)
	must(0, os.Remove(filepath.Join(dir, "tables.db"))) // so that the start reads the whole log
	member = c.Open(dir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	wantAnswer(t, member)
	hub, file := c.Hub, new(bytes.Buffer)
	must(0, member.Export(ctx, file, tidewatch.Holdings{Key: new(hub.Key())}))

	must(hub.Import(ctx, bytes.NewReader(file.Bytes()), 0, nil))
	Eventually(t, "the hub has heard of the loss", func() bool { return doubts(hub, member.Key()) })
	must(0, hub.GiveUpLostWork(ctx))
	if restarts {
		must(0, hub.Close())
		hub = OpenOffline(t, c.Dir)
	}
	Eventually(t, "the hub has given it up", func() bool { return !doubts(hub, member.Key()) })
	must(hub.Import(ctx, bytes.NewReader(file.Bytes()), 0, nil))
	if doubts(hub, member.Key()) {
		t.Errorf("the loss is back: %v", must(hub.Status()).Alerts)
	}
}
