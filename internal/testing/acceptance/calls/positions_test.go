package calls_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/disk"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func wantResumedWith(t *testing.T, db *tidewatch.DB, after int64, unseen tidewatch.Result) {
	t.Helper()
	lines := must(firstBatch(db.Changes(t.Context(), after)))
	if !slices.ContainsFunc(lines, func(c tidewatch.Change) bool { return c.Op == *unseen.Op }) {
		t.Error("the stream resumed, and left out a write")
	}
}

// A device loses a write, and gets another in its place. Each mishap is given the closed folder and a backup, and gives the folder to go on with.
func TestABarePositionMissesNothingAfterAMishap(t *testing.T) {
	copyFile := func(name, to, from string) {
		must(0, os.WriteFile(filepath.Join(to, name), must(os.ReadFile(filepath.Join(from, name))), 0o600))
	}
	for name, mishap := range map[string]func(dir, backup string) string{
		"a restore": func(_, backup string) string { return backup },
		"a cut log": func(dir, backup string) string {
			must(0, disktest.AgeJournal(must(disk.Dir(dir))))
			must(0, os.Truncate(filepath.Join(dir, "ops.log"), must(os.Stat(filepath.Join(backup, "ops.log"))).Size()))
			return dir
		},
		"an empty disk": func(dir, _ string) string {
			empty := t.TempDir()
			copyFile("key", empty, dir)
			return empty
		},
	} {
		t.Run(name, func(t *testing.T) {
			hub, member := TwoFounded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`, `SELECT 1`)
			dir, backup := t.TempDir(), t.TempDir()
			isOld := false // The owner's word counts only once, so it is kept for the mishap.
			open := func() *tidewatch.DB {
				db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(hub.Status()).DB, Offline: true, AcceptOldDisk: isOld}))
				t.Cleanup(func() { db.Close() })
				return db
			}
			device := open()
			must(hub.Grant(t.Context(), tidewatch.Grant{Key: device.Key(), Role: "member", Scope: "*"}))
			Carry(t, hub, member)
			Carry(t, hub, device)
			must(0, device.Close())
			must(0, os.CopyFS(backup, os.DirFS(dir)))
			must(0, os.Chmod(filepath.Join(backup, "key"), 0o600))

			device = open()
			must(hub.Exec(t.Context(), `INSERT INTO t VALUES (1)`))
			unseen := must(member.Exec(t.Context(), `INSERT INTO t VALUES (2)`))
			Carry(t, hub, device)
			seen := must(device.Status()).Position
			if lines := must(firstBatch(device.Changes(t.Context(), seen))); len(lines) > 0 {
				t.Errorf("a log that has only grown repeats %v", lines)
			}
			must(0, device.Close())

			dir, isOld = mishap(dir, backup), true
			for range 2 {
				device = open()
				Carry(t, member, device)
				Carry(t, hub, device)
				wantResumedWith(t, device, seen, unseen)
				must(0, device.Close())
			}
		})
	}
}

func TestABarePositionMissesNothingAfterADrop(t *testing.T) {
	c := NewCounty(t)
	device, dir := c.Enrol("lead", "*")
	seen := must(device.Status()).Position
	device = OnlyNorth(c, device, dir, c.Hub)
	Eventually(t, "it has dropped south", func() bool { return device.DropGroup(t.Context(), "south") == nil })
	unseen := must(AddTask(t, c.Hub, "north", "unseen"))
	for i := range seen {
		Spread(c, must(AddTask(t, c.Hub, "north", fmt.Sprint(i))), device)
	}
	wantResumedWith(t, device, seen, unseen)
	if lines := must(firstBatch(device.Changes(t.Context(), seen+1))); lines[0].Position != seen+2 {
		t.Errorf("a position that only the new log has had resumes at %d, want %d", lines[0].Position, seen+2)
	}
}

// The reader has followed a log that was not the backup's, and no longer.
func TestARestoredFolderTrustsNoBarePosition(t *testing.T) {
	db, dir := FoundPantry(t)
	unseen := must(db.Exec(t.Context(), `INSERT INTO items VALUES ('east', 'rice', 1)`))
	seen := must(db.Status()).Position
	must(0, db.Close())
	db = must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Copied: true, AcceptOldDisk: true}))
	defer db.Close()
	wantResumedWith(t, db, seen, unseen)
}
