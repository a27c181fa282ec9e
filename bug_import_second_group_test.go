package tidewatch_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A volunteer of two groups restores its own backup, as docs/operating.md says to: the key in an empty
// folder, and then an import. The backup has the only copy of a write.
func TestBugABackupOfADeviceInTwoGroupsIsRestoredWhole(t *testing.T) {
	knownbug.Expect(t, "restore-refuses-second-group")
	c := newCounty(t)
	phone, dir := c.enrol("volunteer", "north")
	c.grant(phone.Key(), "volunteer", "south")
	if !twoGroupBackupSoon(30*time.Second, follows(t, phone, "north", "south")) {
		t.Fatal("the phone does not follow both groups")
	}
	must(0, phone.Pause())
	must(phone.Exec(t.Context(), `INSERT INTO supplies (org, shelter_org, shelter, item, quantity) VALUES ('south', 'north', 'gym', 'cots', 40)`))
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	must(0, phone.Close())

	fresh := t.TempDir()
	must(0, os.WriteFile(filepath.Join(fresh, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	restored := c.open(fresh, tidewatch.Options{Offline: true})
	var report tidewatch.ImportReport
	for range 3 { // Importing again does not help.
		report = must(restored.Import(t.Context(), bytes.NewReader(backup.Bytes()), 0, nil))
	}
	rows := must(restored.Read(t.Context(), tidewatch.Query{SQL: `SELECT item FROM supplies`, Stale: true}))
	if report.Refused > 0 || fmt.Sprint(rows.Rows) != `[["cots"]]` {
		t.Errorf("the restored device follows %v and shows %v; %d operations of its own backup were refused: %v",
			rows.Groups, rows.Rows, report.Refused, report.Refusals)
	}
}

// A volunteer with no network is given a second group, and gets it on a stick.
func TestBugAGainedGroupComesByFile(t *testing.T) {
	knownbug.Expect(t, "restore-refuses-second-group")
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "north")
	must(0, phone.Pause())
	c.grant(phone.Key(), "volunteer", "south")
	var report tidewatch.ImportReport
	for range 3 {
		var file bytes.Buffer
		must(0, c.hub.Export(t.Context(), &file, must(phone.Holdings())))
		report = must(phone.Import(t.Context(), &file, 0, nil))
	}
	if rows := tasksOf(t, phone); fmt.Sprint(rows.Rows) != `[["north" 1] ["south" 1]]` {
		t.Errorf("the phone follows %v and shows %v; refused: %v", rows.Groups, rows.Rows, report.Refusals)
	}
}

// twoGroupBackupSoon reports whether something comes about within that time.
func twoGroupBackupSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
