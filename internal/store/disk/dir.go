//go:build !js

package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
)

// Dir is the folder at path, which it creates if need be. What it creates,
// files included, only the owner can read. A later change of the working directory does not move the folder.
func Dir(path string) (FS, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if err := makeDir(path); err != nil {
		return nil, err
	}
	return dir(path), nil
}

// HasDir reports whether there is a folder at path.
func HasDir(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// RemoveDir deletes a folder with all that is in it.
func RemoveDir(path string) error { return os.RemoveAll(path) }

// RemoveEmptyDir deletes a folder if nothing is in it, and if that is allowed.
func RemoveEmptyDir(path string) {
	if info, err := os.Lstat(path); err == nil && info.IsDir() {
		_ = os.Remove(path)
	}
}

// makeDir is os.MkdirAll, made durable.
func makeDir(path string) error {
	_, err := os.Stat(path)
	parent := filepath.Dir(path)
	if !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := makeDir(parent); err != nil {
		return err
	}
	if err = os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if uid, gid, found := ownerFor(path); found && err == nil {
		_ = os.Lchown(path, uid, gid) // See Create.
	}
	return syncDir(parent)
}

type dir string

func (d dir) path(name string) string { return filepath.Join(string(d), name) }

func (d dir) Open(name string) (File, error) {
	f, err := Create(d.path(name), os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	return file{f}, nil
}

func (d dir) Remove(name string) error {
	if err := os.Remove(d.path(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d dir) Rename(from, to string) error { return rename(d.path(from), d.path(to)) }

func (d dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, e := range entries {
		if !e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func (d dir) Sync() error { return syncDir(string(d)) }

type file struct{ *os.File }

func (f file) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Lock claims the folder at path until Close or the end of the process. It does not wait.
func Lock(path string) (io.Closer, error) {
	if f, err := Create(filepath.Join(path, lockFile), os.O_RDONLY, 0o600); err == nil { // so that it has the right owner
		_ = f.Close()
	}
	var held locks
	for _, lock := range locksOf(path) {
		locked, err := lock.TryLock()
		if err == nil && !locked {
			err = ErrLocked
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), held.Close())
		}
		held = append(held, lock)
	}
	return held, nil
}

const lockFile = "lock"

type locks []*flock.Flock

func (held locks) Close() (err error) {
	for _, lock := range slices.Backward(held) {
		err = errors.Join(err, lock.Close())
	}
	return err
}
