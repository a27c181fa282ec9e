package local

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A patch is saved bytes of the log that only RecentFile is sure to have.
type patch struct {
	at    int64
	bytes []byte
}

func (p patch) end() int64 { return p.at + int64(len(p.bytes)) }

// A lateLog is the log's file, whose fsyncs come long after its saves.
type lateLog struct {
	file    disk.File // nil until Guard
	patches []patch   // what has been saved since the last fsync, ascending
	// unwritten has the patches while the file may lack them: from a start or a failed fsync until the next
	// fsync succeeds. Reads take those bytes from here, so that a full disk hides nothing that was saved.
	unwritten atomic.Pointer[[]patch]
}

// applyCommit takes in a commit's entries about the log's bytes. It keeps a part of the payload.
func (l *lateLog) applyCommit(payload []byte) {
	entries(payload, func(kind byte, body *codec.Reader, _ []byte, _ int) {
		switch kind {
		case framesEntry:
			l.patches = append(l.patches, patch{int64(body.Uvarint()), body.Take(body.Len())})
		case syncedEntry:
			l.patches = nil
		}
	})
}

// doubt has the next fsync write the patches again.
func (l *lateLog) doubt() {
	if len(l.patches) > 0 {
		l.unwritten.Store(new(slices.Clone(l.patches)))
	}
}

func (l *lateLog) sync() error {
	if l.file == nil {
		return errors.New("the latest saves have yet to reach the log, which is not open")
	}
	if l.unwritten.Load() != nil {
		for _, p := range l.patches {
			if _, err := l.file.WriteAt(p.bytes, p.at); err != nil {
				return err
			}
		}
	}
	if err := l.file.Sync(); err != nil {
		l.doubt()
		return err
	}
	l.unwritten.Store(nil)
	l.patches = nil
	return nil
}

// SavedBytes is what one save has added to the log.
type SavedBytes struct {
	At    int64
	Bytes []byte
}

// LatestSaves reads the log's bytes from every commit that RecentFile still has, the earliest first, even if a checkpoint has
// retired the commit. Some may be from before a Rewind, so the caller must check what it takes.
func (j *Journal) LatestSaves() (saves []SavedBytes, _ error) {
	if j.folder == nil {
		return nil, nil
	}
	j.writing.Lock()
	defer j.writing.Unlock()
	file := recent{folder: j.folder, half: j.recent.half}
	commits, _, err := file.load(0)
	for _, commit := range commits {
		entries(commit.payload, func(kind byte, body *codec.Reader, _ []byte, _ int) {
			if kind == framesEntry {
				saves = append(saves, SavedBytes{int64(body.Uvarint()), body.Take(body.Len())})
			}
		})
	}
	return saves, err
}

// Guard gives the journal the log's file, and returns the file as the log must use it from then on. That
// has all that the journal has saved, even while the disk lacks some. Only Save may add to it.
func (j *Journal) Guard(file disk.File) disk.File {
	j.writing.Lock()
	defer j.writing.Unlock()
	j.log.file = file
	if len(j.log.patches) > 0 {
		_ = j.log.sync() // Until this succeeds, reads are patched and nothing is saved.
	}
	return guardedLog{file, j}
}

type guardedLog struct {
	disk.File
	journal *Journal
}

func (g guardedLog) ReadAt(b []byte, at int64) (int, error) {
	patches := g.journal.log.unwritten.Load()
	n, err := g.File.ReadAt(b, at)
	if patches == nil || err != nil && !errors.Is(err, io.EOF) {
		return n, err
	}
	clear(b[n:])
	for _, p := range *patches {
		if from, to := max(p.at, at), min(p.end(), at+int64(len(b))); from < to {
			copy(b[from-at:], p.bytes[from-p.at:to-p.at])
		}
		n = int(max(int64(n), min(p.end()-at, int64(len(b)))))
	}
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

func (g guardedLog) Size() (int64, error) {
	patches := g.journal.log.unwritten.Load()
	size, err := g.File.Size()
	if patches != nil {
		size = max(size, (*patches)[len(*patches)-1].end())
	}
	return size, err
}

func (g guardedLog) Sync() error {
	g.journal.writing.Lock()
	defer g.journal.writing.Unlock()
	return g.journal.log.sync()
}

// Truncate first voids a save that has failed. Otherwise its record could turn up without its frames, which would pass for damage.
func (g guardedLog) Truncate(size int64) error {
	g.journal.writing.Lock()
	defer g.journal.writing.Unlock()
	if err := g.journal.voidFailure(); err != nil {
		return err
	}
	return g.File.Truncate(size)
}
