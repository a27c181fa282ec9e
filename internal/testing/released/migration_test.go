//go:build unix

package released_test

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	stored "tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/released"
)

func (f folder) inMemory() *disktest.FS {
	medium := disktest.New()
	for name, file := range f {
		must(0, disk.WriteFile(medium, name, file.contents))
	}
	return medium
}

// as gives the files of a disk the times that they have in a folder.
func (f folder) as(medium disk.FS) folder {
	after := folder{}
	for _, name := range must(medium.List()) {
		after[name] = file{must(disk.ReadFile(medium, name)), f[name].modified}
	}
	return after
}

// A call of the migration fails and the process is killed, so what that call dropped still reads back. The power fails after the next start.
func TestAMigrationThatFailsAtAnyCallLosesNothing(t *testing.T) {
	long.Test(t)
	forEachFixture(t, func(t *testing.T, f *fixture) {
		d := f.withRaisedHash(t, f.Devices[0], "/v1/status", "/v1/execute")
		original := f.folders[d.Name]
		for n := 1; ; n++ {
			medium := original.inMemory()
			var killed *disktest.FS
			calls := 0
			medium.SetHook(func(call disktest.Call) error {
				if call.Kind == disktest.Read {
					return nil
				}
				if calls++; calls == n+1 {
					killed = medium.Kill()
				}
				if calls == n {
					return disktest.ErrInjected
				}
				return nil
			})
			_, _ = oplog.Open(medium, oplog.Options{Inline: true})
			if killed == nil {
				killed = medium.Kill()
			}
			must(oplog.Open(killed, oplog.Options{Inline: true}))
			t.Run(fmt.Sprint(n), func(t *testing.T) { checkAlone(t, d, stampAsOriginal(original.as(killed.Crash(nil)).unpack(t))) })
			if calls < n {
				return
			}
		}
	})
}

func TestAFolderOnAFullDiskIsReadAndMigratedLater(t *testing.T) {
	forEachDevice(t, func(t *testing.T, f *fixture, d released.Device) {
		original := f.folders[d.Name]
		medium := original.inMemory()
		medium.SetLimit(medium.Used())
		config := node.Config{Folder: medium, Signer: must(stored.ReadKey(medium)), Offline: true, Follow: d.Follow, Logger: slog.New(slog.DiscardHandler)}
		n := must(node.Start(config))
		if status, err := n.Status(); err != nil || status.Position == 0 {
			t.Errorf("on a full disk, the folder shows %d operations: %v", status.Position, err)
		}
		_ = n.Close()
		checkAlone(t, d, stampAsOriginal(original.as(medium).unpack(t)))
	})
}

// The owner upgrades, writes, is killed, and goes back by copying a backup over the folder. The journal of that run stays behind.
func TestAJournalFromBeforeARollbackDoesNotCount(t *testing.T) {
	forEachArchive(t, ofFirstRelease, func(t *testing.T, f *fixture) {
		d := f.Devices[0]
		dir := stampAsOriginal(f.folders[d.Name].unpack(t))
		upgraded := checkAlone(t, d, dir)
		must(upgraded.Exec(t.Context(), `CREATE TABLE later (id INTEGER PRIMARY KEY)`))
		restored := maps.Clone(f.folders[d.Name])
		for _, path := range must(filepath.Glob(filepath.Join(dir, "journal*"))) {
			restored[filepath.Base(path)] = file{contents: must(os.ReadFile(path))}
		}
		checkAlone(t, d, stampAsOriginal(restored.unpack(t)))
	})
}

func TestAMigrationLeavesOnlyTheUsersFiles(t *testing.T) {
	forEachArchive(t, ofFirstRelease, func(t *testing.T, f *fixture) {
		d := f.Devices[0]
		dir := stampAsOriginal(f.folders[d.Name].unpack(t))
		must(0, os.WriteFile(filepath.Join(dir, "journal"), []byte("a diary"), 0o600))
		must(0, checkAlone(t, d, dir).Close())
		for _, entry := range must(os.ReadDir(dir)) {
			for _, earlier := range []string{"request", "first-received", "ops.latest", "ops.times"} {
				if strings.HasPrefix(entry.Name(), earlier) {
					t.Errorf("%s is still there", entry.Name())
				}
			}
		}
		must(0, os.WriteFile(filepath.Join(dir, "requests"), []byte("a list"), 0o600))
		must(0, must(tidewatch.Open(dir, tidewatch.Options{Offline: true})).Close())
		diary, diaryErr := os.ReadFile(filepath.Join(dir, "journal.unread"))
		list, listErr := os.ReadFile(filepath.Join(dir, "requests"))
		if string(diary) != "a diary" || string(list) != "a list" {
			t.Errorf("the user's files hold %q and %q: %v", diary, list, errors.Join(diaryErr, listErr))
		}
	})
}

// A released build refuses a folder only by the log's header.
func TestAnOpenedFolderHasAHeaderThatNoReleaseReads(t *testing.T) {
	forEachDevice(t, func(t *testing.T, f *fixture, d released.Device) {
		dir := stampAsOriginal(f.folders[d.Name].unpack(t))
		must(0, checkAlone(t, d, dir).Close())
		log := string(must(os.ReadFile(filepath.Join(dir, "ops.log"))))
		if strings.HasPrefix(log, "tidewatch log 9\n") || strings.HasPrefix(log, "tidewatch log 10") || strings.HasPrefix(log, "tidewatch log 11") {
			t.Errorf("the log still begins with %q", log[:16])
		}
	})
}
