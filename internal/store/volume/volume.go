// Package volume makes folders out of a store that cannot rename a file, as a browser's cannot be relied on to.
//
// Each file is stored under a number, and a table says which path has which number. The table is
// kept twice, with a checksum, and the copies are written one after the other, so a crash spoils one at most.
package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// A Store is a [disk.FS] without Rename.
type Store interface {
	Open(name string) (disk.File, error)
	Remove(name string) error
	List() ([]string, error)
	Sync() error
}

// A Volume is a tree of folders. It is safe for concurrent use, and nothing else may use its store.
type Volume struct {
	store Store

	mu      sync.Mutex
	table   *table
	last    int               // no file has a greater number
	open    map[int]*openFile // the files that are in use
	unnamed []int             // the files that only the stored table still names
}

// Mount reads a store's table, and deletes what a crash has left without a name.
func Mount(store Store) (*Volume, error) {
	names, err := store.List()
	if err != nil {
		return nil, err
	}
	stored := map[int]bool{}
	for _, name := range names {
		if number, err := strconv.Atoi(name); err == nil {
			stored[number] = true
		}
	}
	v := &Volume{store: store, open: map[int]*openFile{}}
	if v.table, err = openTable(store, len(stored) == 0); err != nil {
		return nil, err
	}
	for _, number := range v.table.numbers {
		v.last = max(v.last, number)
		delete(stored, number)
	}
	for number := range stored {
		v.last = max(v.last, number)
		v.unnamed = append(v.unnamed, number)
	}
	if err := v.sync(); err != nil {
		return nil, errors.Join(err, v.table.close())
	}
	return v, nil
}

// sync stores the table, and then deletes the files that it has ceased to name. It needs v.mu.
func (v *Volume) sync() error {
	if err := v.store.Sync(); err != nil {
		return err
	}
	if err := v.table.save(); err != nil {
		return err
	}
	for _, number := range v.unnamed {
		if f := v.open[number]; f != nil {
			f.Close()
			delete(v.open, number)
		}
		_ = v.store.Remove(strconv.Itoa(number)) // The next Mount tries again.
	}
	v.unnamed = nil
	return nil
}

// unname takes a path from the file that has it, if one has. It needs v.mu.
func (v *Volume) unname(path string) {
	if number, found := v.table.numbers[path]; found {
		v.unnamed = append(v.unnamed, number)
		delete(v.table.numbers, path)
	}
}

// below returns the paths of the files in a folder and in those under it, sorted. It needs v.mu.
func (v *Volume) below(dir string) []string {
	prefix := path.Clean(dir) + "/"
	return slices.DeleteFunc(slices.Sorted(maps.Keys(v.table.numbers)), func(p string) bool { return !strings.HasPrefix(p, prefix) })
}

// Dir returns the folder at a path.
func (v *Volume) Dir(dir string) disk.FS { return folder{v, path.Clean(dir)} }

// HasDir reports whether there is any file in a folder or under it.
func (v *Volume) HasDir(dir string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.below(dir)) > 0
}

// RemoveDir deletes all that is in a folder or under it. A crash leaves all of it or none.
func (v *Volume) RemoveDir(dir string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, path := range v.below(dir) {
		v.unname(path)
	}
	return v.free()
}

// free gives back the room of the files that have lost their names, if any have. It needs v.mu.
func (v *Volume) free() error {
	if len(v.unnamed) == 0 {
		return nil
	}
	return v.sync()
}

type folder struct {
	*Volume
	dir string
}

func (f folder) Open(name string) (disk.File, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	number, found := f.table.numbers[path.Join(f.dir, name)]
	if !found {
		f.last++
		number = f.last
	}
	if f.open[number] == nil {
		opened, err := f.store.Open(strconv.Itoa(number))
		if err != nil {
			return nil, fmt.Errorf("open %s: %w", name, err)
		}
		f.open[number] = &openFile{File: opened}
	}
	f.table.numbers[path.Join(f.dir, name)] = number
	file := f.open[number]
	file.users++
	return handle{file.File, sync.OnceValue(func() error { return f.release(number) })}, nil
}

// An openFile is shared by all who have opened it, since a browser opens a file only once at a time. It is closed
// with its last user: each open file takes one of the tab's descriptors, and up to a megabyte of the site's quota.
type openFile struct {
	disk.File
	users int
}

// A handle is one user's share of an openFile.
type handle struct {
	disk.File
	release func() error
}

func (h handle) Close() error { return h.release() }

// release ends one use of a file.
func (v *Volume) release(number int) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	file := v.open[number]
	if file == nil { // The file has been deleted, and no other gets its number.
		return nil
	}
	file.users--
	if file.users > 0 {
		return nil
	}
	delete(v.open, number)
	return file.Close()
}

func (f folder) Remove(name string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unname(path.Join(f.dir, name))
	return f.free()
}

func (f folder) Rename(from, to string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	number, found := f.table.numbers[path.Join(f.dir, from)]
	if !found {
		return &fs.PathError{Op: "rename", Path: from, Err: fs.ErrNotExist}
	}
	delete(f.table.numbers, path.Join(f.dir, from))
	f.unname(path.Join(f.dir, to))
	f.table.numbers[path.Join(f.dir, to)] = number
	return nil
}

func (f folder) List() (names []string, _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, p := range f.below(f.dir) {
		if path.Dir(p) == f.dir {
			names = append(names, path.Base(p))
		}
	}
	return names, nil
}

func (f folder) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.sync()
}
