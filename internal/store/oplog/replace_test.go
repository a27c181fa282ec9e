package oplog

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// One backup is made at any moment after a commit. A later one is copied over it, and deletes nothing.
func TestACommitThatABackupHasKeptReplacesNoLaterLog(t *testing.T) {
	folder, h := disktest.New(), newHistory(1, 3)
	l := mustOpen(t, folder, Options{Inline: true})
	h.grow(t, l, 5)
	check(t, l.Close())

	var backups []*disktest.FS
	folder.SetHook(func(call disktest.Call) error {
		backup := folder.Kill()
		if names, _ := backup.List(); call.Kind != disktest.Read && slices.Contains(names, replacingFile) {
			backups = append(backups, backup)
		}
		return nil
	})
	h = newHistory(1, 3)
	check(t, Replace(folder, Options{Inline: true}, func(_, fresh *Log) error {
		h.grow(t, fresh, 2)
		return nil
	}))
	folder.SetHook(nil)
	l = mustOpen(t, folder, Options{Inline: true})
	h.grow(t, l, 10)
	check(t, l.Close())

	names, err := folder.List()
	if err != nil || len(backups) == 0 {
		t.Fatalf("there are %d backups: %v", len(backups), err)
	}
	for _, backup := range backups {
		for _, name := range names {
			contents, err := disk.ReadFile(folder, name)
			check(t, err)
			check(t, disk.WriteFile(backup, name, contents))
		}
		h.compare(t, mustOpen(t, backup, Options{Inline: true}))
	}
}
