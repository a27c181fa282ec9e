package tidewatch_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The restored folder gets both writes in the hub's order, which has the winner first.
func TestBugARestoredDeviceIsNotToldOfAnOverwrite(t *testing.T) {
	knownbug.Expect(t, "restored-replay-lacks-overwrite")
	hub, device, restore := aDeviceWithABackup(t)
	mine := must(device.Exec(t.Context(), `UPDATE t SET a = 'mine'`)).Op
	time.Sleep(5 * time.Millisecond) // so that the clocks tell the writes apart
	winner := must(hub.Exec(t.Context(), `UPDATE t SET a = 'theirs'`)).Op
	carry(t, device, hub)
	want := [][2]tidewatch.ID{{*mine, *winner}}
	if heard := overwrites(t, restore(), 0); !slices.Equal(heard, want) {
		t.Errorf("heard of %v, want %v", heard, want)
	}
}

// aDeviceWithABackup returns a hub with one row, and a member. Calling restore closes the member,
// and opens a copy of its folder as it is now, which is then given all that the hub has.
func aDeviceWithABackup(t *testing.T) (hub, device *tidewatch.DB, restore func() *tidewatch.DB) {
	hub, _ = twoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k')`)
	open := func(dir string) *tidewatch.DB {
		db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(hub.Status()).DB, Offline: true, AcceptOldDisk: true}))
		t.Cleanup(func() { db.Close() })
		return db
	}
	dir, backup := t.TempDir(), t.TempDir()
	device = open(dir)
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: device.Key(), Role: "member", Scope: "*"}))
	carry(t, hub, device)
	must(0, device.Close())
	must(0, os.CopyFS(backup, os.DirFS(dir)))
	must(0, os.Chmod(filepath.Join(backup, "key"), 0o600))
	device = open(dir)
	must(0, device.Ready(t.Context()))
	return hub, device, func() *tidewatch.DB {
		must(0, device.Close())
		restored := open(backup)
		carry(t, hub, restored)
		must(0, restored.Ready(t.Context()))
		return restored
	}
}
