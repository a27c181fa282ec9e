package disk

import (
	"errors"
	"io/fs"
	"os"
)

// Create opens a file of the operating system's, which it creates if need be. What root creates in another user's replica is that user's.
func Create(path string, flag int, mode fs.FileMode) (*os.File, error) {
	if uid, gid, found := ownerFor(path); found {
		// Only a new file is given away, and never one that a link leads to.
		f, err := os.OpenFile(path, flag|os.O_CREATE|os.O_EXCL, mode)
		if err == nil {
			_ = f.Chown(uid, gid) // Some file systems have no owners.
		}
		if !errors.Is(err, fs.ErrExist) {
			return f, err
		}
	}
	return os.OpenFile(path, flag|os.O_CREATE, mode)
}

// Overwrite is os.WriteFile by way of Create. It is neither atomic nor durable.
func Overwrite(path string, contents []byte) error {
	f, err := Create(path, os.O_WRONLY|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(contents)
	return errors.Join(err, f.Close())
}
