// Package history makes up a network's past from a seed: a grant tree, and
// valid, signed operations as concurrent as real ones. A tenth are written at
// 2,000 a second and the rest at 20.
//
// The result is a replica's folder, written by the engine's own packages and
// copied to each replica of a benchmark, and the oracle's tables for it. Both
// are cached.
package history

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/oracle"
)

// Devices is how many keys a history enrols besides its members. They are
// coordinators in every group, and have written nothing yet.
const Devices = 2048

// Params decide a history, to the last bit of every id.
type Params struct {
	Ops    int // the grant tree and the founding rows take about 2,000, however few are asked for
	Seed   uint64
	Schema flood.Schema
	// Crowded enrols all of MostMembers, however short the history is.
	//
	// This gives a short history the cost of a full membership. It is off because so many grants take time to make.
	// Set it to measure what members cost. It has no gain to measure. See journal/signatures-at-40000-keys.md.
	Crowded bool
}

// Authors is how many keys may write: one for every ten operations, up to
// MostMembers and their leads.
func (p Params) Authors() int {
	if p.Crowded {
		return mostAuthors
	}
	return min(max(p.Ops/10, fewestAuthors), mostAuthors)
}

// A History is a made-up past.
type History struct {
	Params
	Pools *flood.Pools  // the rows that further writes can choose; clone before use
	Model *oracle.Model // the tables; clone before use
	End   edge

	folder string
}

// DB is the database's id.
func (h *History) DB() op.ID { return h.End.DB }

// Len counts the operations.
func (h *History) Len() int { return int(h.End.Head.Pos) }

// Births has the rows that further writes can update or point at.
func (h *History) Births() Births { return h.End.Births }

// Device is one of the enrolled keys.
func (h *History) Device(i int) *op.Signer { return signer(h.Seed, "device", i) }

// Get returns a history from the cache folder, after making it if it must.
func Get(ctx context.Context, cache string, p Params) (*History, error) {
	version, err := fingerprint()
	if err != nil {
		return nil, err
	}
	kind := map[flood.Schema]string{flood.Plain: "history", flood.Partitioned: "groups"}[p.Schema]
	entry := filepath.Join(cache, fmt.Sprintf("%s-%d-%d-%d-%s", kind, p.Ops, p.Authors(), p.Seed, version))
	unlock, err := lock(ctx, entry)
	if err != nil {
		return nil, err
	}
	defer unlock.Close()
	h, err := read(entry)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errStale) {
		slog.Info("making a history", "ops", p.Ops, "authors", p.Authors(), "cache", entry)
		h, err = create(ctx, entry, p)
	}
	if err != nil {
		return nil, fmt.Errorf("history %s: %w", entry, err)
	}
	h.folder = filepath.Join(entry, folderName)
	return h, nil
}

// format names the generator. Raise it when one seed gives another history.
const format = 5

// fingerprint tells builds apart whose histories differ, so that they can share
// one cache. It covers the format, the id of a genesis, and the names of the files
// that the engine keeps it in. An entry that a build cannot open is made again.
var fingerprint = sync.OnceValues(func() (string, error) {
	dir, err := os.MkdirTemp("", "tidewatch-fingerprint-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	var head op.ID
	err = build(context.Background(), dir, func(_ context.Context, out sink) {
		w := newGenerator(edge{Authors: make([]author, firstRegional), Now: epoch}, rand.New(rand.NewPCG(0, 0)), out)
		w.found()
		head = w.Head.ID
	})
	if err != nil {
		return "", err
	}
	files, err := os.ReadDir(dir)
	hash := sha256.New()
	fmt.Fprintln(hash, format, tables.Format, head)
	for _, f := range files {
		fmt.Fprintln(hash, f.Name())
	}
	return hex.EncodeToString(hash.Sum(nil)[:4]), err
})

// The parts of a cache entry. The summary is written last.
const (
	folderName  = "replica"
	summaryName = "summary"
	// followerPrefix begins the names of the folders that Split adds later.
	followerPrefix = "member-of-"
)

// lock waits for whoever else is making the entry.
func lock(ctx context.Context, entry string) (io.Closer, error) {
	if err := os.MkdirAll(entry, 0o700); err != nil {
		return nil, err
	}
	for {
		if unlock, err := disk.Lock(entry); !errors.Is(err, disk.ErrLocked) {
			return unlock, err
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(200 * time.Millisecond):
		}
	}
}

var errStale = errors.New("written by another version")

func read(entry string) (*History, error) {
	f, err := os.Open(filepath.Join(entry, summaryName))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	h := new(History)
	err = gob.NewDecoder(bufio.NewReader(f)).Decode(h)
	if err == nil {
		err = probe(filepath.Join(entry, folderName), h.End.Head)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errStale, err)
	}
	return h, nil
}

func create(ctx context.Context, entry string, p Params) (h *History, err error) {
	folder := filepath.Join(entry, folderName)
	followers, _ := filepath.Glob(filepath.Join(entry, followerPrefix+"*"))
	for _, old := range append([]string{filepath.Join(entry, summaryName), folder}, followers...) {
		err = errors.Join(err, os.RemoveAll(old))
	}
	if err != nil {
		return nil, err
	}
	if err := build(ctx, folder, func(ctx context.Context, out sink) { h = generate(ctx, p, out) }); err != nil {
		return nil, errors.Join(err, os.RemoveAll(folder))
	}
	dir, err := disk.Dir(entry)
	if err != nil {
		return nil, err
	}
	return h, disk.Replace(dir, summaryName, func(w io.Writer) error { return gob.NewEncoder(w).Encode(h) })
}

// Folder is the cached replica's folder. Copy it before opening it.
func (h *History) Folder() string { return h.folder }

// Bytes is the size of the replica's folder.
func (h *History) Bytes() (total int64) {
	_ = filepath.WalkDir(h.folder, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err == nil && !entry.IsDir() {
			total += info.Size()
		}
		return err
	}) // a folder that cannot be read fails when it is copied
	return total
}

// CopyTo makes dir a replica's folder that lacks only a key.
func (h *History) CopyTo(dir string) error { return CopyFolder(dir, h.folder) }

// CopyFolder copies a stopped replica's files. It syncs them, so that a run does
// not wait behind their write-back.
func CopyFolder(to, from string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		}
		return copyFile(filepath.Join(to, name), filepath.Join(from, name))
	})
}

// copyFile writes a page at a time, as a replica does. Linux caches a large write
// in large folios, and later counts a whole folio as written when one of its
// pages is, which made a replica's writes to a copied file look nine times dearer.
func copyFile(to, from string) error {
	src, err := os.Open(from)
	if err != nil {
		return err
	}
	defer src.Close()
	dst, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	// The wrappers hide the methods by which io would copy the whole file at once.
	reader := struct{ io.Reader }{bufio.NewReaderSize(src, 1<<20)}
	_, err = io.CopyBuffer(struct{ io.Writer }{dst}, reader, make([]byte, os.Getpagesize()))
	return errors.Join(err, dst.Sync(), dst.Close())
}
