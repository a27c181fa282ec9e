// Package disk is the one folder that a replica stores things in, behind an
// interface narrow enough for tests to crash it.
//
// Nothing is durable until it is synced: a file's contents by File.Sync, and
// the creation, renaming or removal of its name by FS.Sync.
package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

// An FS is a flat folder. It is safe for concurrent use.
type FS interface {
	// Open opens a file to read and write, creating it if need be.
	Open(name string) (File, error)
	// Remove deletes a file, which must be closed. A missing file is no error.
	Remove(name string) error
	// Rename atomically replaces to with from. Both must be closed.
	Rename(from, to string) error
	// List returns the names of the files, sorted.
	List() ([]string, error)
	// Sync makes the names durable.
	Sync() error
}

// A File is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	Size() (int64, error)
	Truncate(size int64) error
	// Sync makes the contents and the size durable. If it fails, what was
	// written since the last Sync may never reach the disk, even though it
	// reads back and a later Sync succeeds: it must be written again.
	Sync() error
	// Uncache forgets the system's copy of all that is not waiting to be written, so
	// that reads show what the disk has. What a failed Sync has dropped is then gone.
	Uncache() error
	Close() error
}

// ErrLocked means that a folder is already in use.
var ErrLocked = errors.New("the folder is in use by another process")

// ErrFull is a full disk, for an FS that has no error of the system's to return.
var ErrFull = errors.New("the disk is full")

// IsFull reports whether err means that the disk, or a quota on it, is full.
func IsFull(err error) bool {
	return errors.Is(err, ErrFull) || slices.ContainsFunc(fullErrors, func(full error) bool { return errors.Is(err, full) })
}

// Padding is how many bytes must follow a record that ends at an offset, so that one bad bit cannot spoil the next
// record too. It is zero unless the folder is encrypted, where a bad bit spoils a whole block of the cipher.
func Padding(folder FS, end int64) int64 {
	blocks, hasBlocks := folder.(interface{ BlockBytes() int64 })
	if !hasBlocks {
		return 0
	}
	size := blocks.BlockBytes()
	return (size - end%size) % size
}

// Exists reports whether the folder has a file of that name.
func Exists(folder FS, name string) (bool, error) {
	names, err := folder.List()
	return slices.Contains(names, name), err
}

// ReadFile returns a file's contents. If there is none, it creates nothing,
// and the error wraps fs.ErrNotExist.
func ReadFile(folder FS, name string) ([]byte, error) {
	if found, err := Exists(folder, name); err != nil {
		return nil, err
	} else if !found {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	f, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if n, err := f.ReadAt(data, 0); n < len(data) {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}

// WriteFile durably replaces a file. A crash leaves the old contents or the new.
func WriteFile(folder FS, name string, data []byte) error {
	return Replace(folder, name, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// Replace is WriteFile for contents that fill streams out.
func Replace(folder FS, name string, fill func(io.Writer) error) error {
	return ReplaceThrough(folder, name, name+".tmp", fill)
}

// ReplaceThrough is Replace for a folder that the caller has not locked. Nobody else may use the name temp.
func ReplaceThrough(folder FS, name, temp string, fill func(io.Writer) error) error {
	err := writeSynced(folder, temp, fill)
	if err == nil {
		err = folder.Rename(temp, name)
	}
	if err == nil {
		err = folder.Sync()
	}
	if err != nil {
		_ = folder.Remove(temp) // only to give the space back
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

func writeSynced(folder FS, name string, fill func(io.Writer) error) (err error) {
	f, err := folder.Open(name)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	if err := f.Truncate(0); err != nil {
		return err
	}
	if err := fill(io.NewOffsetWriter(f, 0)); err != nil {
		return err
	}
	return f.Sync()
}
