//go:build !windows && !js

package disk

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
)

var fullErrors = []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG}

func rename(from, to string) error { return os.Rename(from, to) }

func syncDir(path string) error {
	d, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// locksOf is the folder itself, which cannot be removed from under its holder as a file can,
// and a file, which is all that a network file system locks against other machines.
func locksOf(path string) locks {
	return locks{flock.New(path, flock.SetFlag(os.O_RDONLY)), flock.New(filepath.Join(path, lockFile))}
}

// syncPath makes a file's contents durable, or a folder's names.
func syncPath(path string) error { return syncDir(path) }
