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
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/oracle"
)

// Devices is how many keys a history enrols for a benchmark's replicas. They
// are coordinators in every group, and have written nothing yet.
const Devices = 2048

// Params decide a history, to the last bit of every id.
type Params struct {
	Ops  int // the grant tree and the founding rows take about 2,000, however few are asked for
	Seed uint64
}

// Authors is how many keys may write: 40,000 in a history of 400,000 or more.
func (p Params) Authors() int { return min(max(p.Ops/10, fewestAuthors), mostAuthors) }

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

// Device is one of the enrolled keys.
func (h *History) Device(i int) *op.Signer { return signer(h.Seed, "device", i) }

// Get returns a history from the cache folder, after making it if it must.
func Get(ctx context.Context, cache string, p Params) (*History, error) {
	entry := filepath.Join(cache, fmt.Sprintf("history-%d-%d-v%d", p.Ops, p.Seed, format))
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

// format names the generator and the engine's files. Raise it when either
// changes, so that both versions can stay in the cache. If that is forgotten,
// a folder that the engine can no longer open as it is gets made again.
const format = 2

// The parts of a cache entry. The summary is written last.
const (
	folderName  = "replica"
	summaryName = "summary"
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
	if err = gob.NewDecoder(bufio.NewReader(f)).Decode(h); err == nil {
		err = probe(filepath.Join(entry, folderName), h.End.Head)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errStale, err)
	}
	return h, nil
}

func create(ctx context.Context, entry string, p Params) (h *History, err error) {
	folder := filepath.Join(entry, folderName)
	if err := errors.Join(os.RemoveAll(filepath.Join(entry, summaryName)), os.RemoveAll(folder)); err != nil {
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

// Bytes is the size of the replica's folder.
func (h *History) Bytes() (total int64) {
	files, _ := os.ReadDir(h.folder)
	for _, f := range files {
		if info, err := f.Info(); err == nil {
			total += info.Size()
		}
	}
	return total
}

// CopyTo makes dir a replica's folder that lacks only a key.
func (h *History) CopyTo(dir string) error { return CopyFolder(dir, h.folder) }

// CopyFolder copies a stopped replica's files, by reflink where the file system
// has them. It syncs them, so that a run does not wait behind their write-back.
func CopyFolder(to, from string) error {
	files, err := os.ReadDir(from)
	if err == nil {
		err = os.MkdirAll(to, 0o700)
	}
	for _, f := range files {
		if err == nil {
			err = copyFile(filepath.Join(to, f.Name()), filepath.Join(from, f.Name()))
		}
	}
	return err
}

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
	_, err = io.Copy(dst, src)
	return errors.Join(err, dst.Sync(), dst.Close())
}
