//go:build !js

package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// A copy or a restore leaves its files in the system's cache, and a power cut would then leave them empty. A replica
// that answered or confirmed a value meanwhile would have relied on files that were never on its disk.

// SyncGiven makes the files of some folders durable, with their names. It passes over a folder that is
// missing, and over a file that it may not open, which the replica cannot have relied on.
func SyncGiven(dirs ...string) error {
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		for i := 0; i < len(entries) && err == nil; i++ {
			err = SyncGivenFile(filepath.Join(dir, entries[i].Name()))
		}
		if err == nil {
			err = syncPath(dir)
		}
		if err != nil {
			return fmt.Errorf("saving the copied folder to the disk: %w", err)
		}
		_ = syncPath(filepath.Dir(dir)) // The owner need not let this user read the parent.
	}
	return nil
}

// SyncGivenFile is SyncGiven for one file, without its name.
func SyncGivenFile(path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	if err := syncPath(path); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}
