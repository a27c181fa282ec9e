package client

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// originFile says where a folder was last in use. A copy of a folder may be older than
// the original, and a write from it forks the device's chain, which is allowed only a few times.
const originFile = "origin"

// origin sums up this machine and the folder's key file. Moving a folder within a disk
// keeps it, and copying or restoring one does not.
func origin(dir string) string {
	machine, _ := os.ReadFile("/etc/machine-id")
	key, err := os.Stat(filepath.Join(dir, "key"))
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%x\n", sha256.Sum256(append(machine, fileIdentity(key)...)))
}

// IsCopy reports whether a folder has been copied or restored since it was last marked.
// It marks one that never was.
func IsCopy(dir string) bool {
	marked, err := os.ReadFile(filepath.Join(dir, originFile))
	if err != nil {
		MarkOrigin(dir)
	}
	return err == nil && string(marked) != origin(dir)
}

// MarkOrigin notes that a folder is in use here. If it cannot, the only harm is another warning.
func MarkOrigin(dir string) {
	if folder, err := disk.Dir(dir); err == nil {
		disk.WriteFile(folder, originFile, []byte(origin(dir)))
	}
}
