package disk

import (
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sys/windows"
)

var fullErrors = []error{windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL, windows.ERROR_DISK_QUOTA_EXCEEDED}

// syncDir does nothing: Windows cannot sync a folder, and NTFS journals names.
func syncDir(string) error { return nil }

// locksOf is one file, which Windows lets nobody remove while it is open.
func locksOf(path string) locks { return locks{flock.New(filepath.Join(path, lockFile))} }
