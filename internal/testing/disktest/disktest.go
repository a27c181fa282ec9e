// Package disktest is a disk.FS in memory that can crash, fail and fill up.
// It is for tests and the simulator, and never linked into the product.
//
// It is as harsh as a real disk may be. A crash keeps any subset of the
// unsynced sectors, and a failed Sync loses them for good although they still
// read back, as Linux does.
package disktest

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// ErrInjected is a failure for tests to inject.
var ErrInjected = errors.New("injected I/O error")

// A Kind is a kind of call.
type Kind string

// The calls that a hook sees.
const (
	Open     Kind = "open"
	Read     Kind = "read"
	Write    Kind = "write"
	Truncate Kind = "truncate"
	Sync     Kind = "sync"
	Remove   Kind = "remove"
	Rename   Kind = "rename"
	SyncDir  Kind = "syncdir"
)

// A Call is about to be made on the file that was opened as Name.
type Call struct {
	Kind Kind
	Name string
}

// An FS is a folder in memory.
type FS struct {
	files   disk.FS // what Open goes through
	mu      sync.Mutex
	names   map[string]*inode
	durable map[string]*inode // names as of the last Sync
	renames []rename          // what has happened to them since
	hook    func(Call) error
	calls   int
	limit   int64
}

// A rename has no from if it creates a file, and no to if it removes one.
type rename struct {
	from, to string
	node     *inode
}

var _ disk.FS = (*FS)(nil)

// New returns an empty folder.
func New() *FS {
	f := &FS{names: map[string]*inode{}, durable: map[string]*inode{}}
	f.files = stored{f}
	if isEncrypted {
		f.files = crypt.Wrap(f.files, crypt.Key{1})
	}
	return f
}

// isEncrypted puts package crypt between every FS and its users, so that any test of faults can be run on an encrypted
// folder. Crashes, failures, flips and limits then act on the stored bytes. It is off because most folders are plain.
// Set it after a change to package crypt, or to how files are written. It has no gain to measure. See journal/encrypted-folder.md.
var isEncrypted = os.Getenv("DISKTEST_ENCRYPTED") != ""

// BlockBytes serves disk.Padding.
func (f *FS) BlockBytes() int64 {
	if encrypted, ok := f.files.(*crypt.FS); ok {
		return encrypted.BlockBytes()
	}
	return 1
}

// stored opens an FS's files as they are on its disk.
type stored struct{ *FS }

// SetHook has hook run before every call, which fails with what it returns. A
// failed Write writes half. The hook may use the FS, to Crash it for instance.
// It replaces any earlier hook, and nil removes it.
func (f *FS) SetHook(hook func(Call) error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hook = hook
}

// FailAt sets a hook that fails the nth call from now with err, counting from
// 1 and leaving out reads.
func (f *FS) FailAt(n int, err error) {
	var mu sync.Mutex
	f.SetHook(func(c Call) error {
		if c.Kind == Read {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		if n--; n == 0 {
			return err
		}
		return nil
	})
}

// Calls counts the calls so far, leaving out reads.
func (f *FS) Calls() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.calls
}

// SetLimit caps the total size of the files. A write past it is cut short with
// disk.ErrFull. Zero removes the cap.
func (f *FS) SetLimit(bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.limit = bytes
}

// Used is the total size of the files.
func (f *FS) Used() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.used()
}

func (f *FS) used() (total int64) {
	for _, n := range f.names {
		total += int64(len(n.data))
	}
	return total
}

// enter runs the hook and then takes the lock, whatever it returns.
func (f *FS) enter(kind Kind, name string) (err error) {
	f.mu.Lock()
	if kind != Read {
		f.calls++
	}
	if hook := f.hook; hook != nil {
		f.mu.Unlock()
		if err = hook(Call{kind, name}); err != nil {
			err = fmt.Errorf("%s %s: %w", kind, name, err)
		}
		f.mu.Lock()
	}
	return err
}

// Open implements disk.FS.
func (f *FS) Open(name string) (disk.File, error) { return f.files.Open(name) }

func (s stored) Open(name string) (disk.File, error) {
	f := s.FS
	err := f.enter(Open, name)
	defer f.mu.Unlock()
	if err != nil {
		return nil, err
	}
	if f.names[name] == nil {
		f.rename(rename{to: name, node: &inode{}})
	}
	return &file{fs: f, name: name, inode: f.names[name]}, nil
}

// Remove implements disk.FS.
func (f *FS) Remove(name string) error {
	err := f.enter(Remove, name)
	defer f.mu.Unlock()
	if err == nil && f.names[name] != nil {
		f.rename(rename{from: name})
	}
	return err
}

// Rename implements disk.FS.
func (f *FS) Rename(from, to string) error {
	err := f.enter(Rename, from)
	defer f.mu.Unlock()
	if err != nil {
		return err
	}
	if f.names[from] == nil {
		return &fs.PathError{Op: "rename", Path: from, Err: fs.ErrNotExist}
	}
	f.rename(rename{from, to, f.names[from]})
	return nil
}

func (f *FS) rename(r rename) {
	r.apply(f.names)
	f.renames = append(f.renames, r)
}

func (r rename) apply(names map[string]*inode) {
	delete(names, r.from)
	if r.to != "" {
		names[r.to] = r.node
	}
}

// List implements disk.FS.
func (f *FS) List() ([]string, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Sorted(maps.Keys(f.names)), nil
}

// Sync implements disk.FS.
func (f *FS) Sync() error {
	err := f.enter(SyncDir, "")
	defer f.mu.Unlock()
	if err == nil {
		f.durable, f.renames = maps.Clone(f.names), nil
	}
	return err
}

// Crash returns what a power loss would leave: all that was synced, and a
// random share of the rest, or none of it if rng is nil. It does not change f,
// and the result has no hook or limit.
func (f *FS) Crash(rng *rand.Rand) *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	after := New()
	maps.Copy(after.names, f.durable)
	for _, r := range f.renames {
		if rng != nil && rng.IntN(2) == 0 {
			r.apply(after.names)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(after.names)) {
		after.names[name] = after.names[name].crash(rng)
	}
	maps.Copy(after.durable, after.names)
	return after
}

// Kill returns what killing the process would leave: everything, but with
// what was unsynced still so. It does not change f, and the result has no hook
// or limit.
func (f *FS) Kill() *FS {
	f.mu.Lock()
	defer f.mu.Unlock()
	clones := map[*inode]*inode{nil: nil}
	clone := func(n *inode) *inode {
		if _, ok := clones[n]; !ok {
			clones[n] = &inode{slices.Clone(n.data), slices.Clone(n.durable), maps.Clone(n.dirty)}
		}
		return clones[n]
	}
	after := New()
	for name, n := range f.names {
		after.names[name] = clone(n)
	}
	for name, n := range f.durable {
		after.durable[name] = clone(n)
	}
	for _, r := range f.renames {
		after.renames = append(after.renames, rename{r.from, r.to, clone(r.node)})
	}
	return after
}

// Flip inverts one bit of a file, as a decaying medium would. It panics if the
// file has no such byte.
func (f *FS) Flip(name string, offset int64, bit uint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.names[name]
	n.data[offset] ^= 1 << (bit % 8)
	if offset < int64(len(n.durable)) {
		n.durable[offset] ^= 1 << (bit % 8)
	}
}
