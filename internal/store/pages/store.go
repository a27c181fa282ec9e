// Package pages keeps a SQLite database as copy-on-write snapshots of its pages.
//
// One writer commits to memory. Publish turns what it has committed into an
// immutable Snapshot, which any number of connections read while the writer
// goes on. Pages that have stopped changing go to free slots of one file, and
// Checkpoint, now and then, writes the rest of one snapshot and switches a root. This
// is shadow paging. A crash returns to the last checkpoint, so the store suits data
// that can be recomputed from a log.
//
// In a large database nearly every row that is written changes a page of its own, and
// only a few bytes of it. So a page is written as a patch against the last whole copy
// of itself, and the patches of many pages share a slot: see pack.go. Most rows need not even
// read their page. Package btree leaves an edit beside it, which later joins its patch: see pager.go.
//
// A page has a short chain of versions, each stamped with the epoch that
// published it. A snapshot is only an epoch: it sees the newest version
// that is no newer. A replaced version lives exactly as long as some snapshot
// sees it. The last checkpoint is held as a snapshot too, which is what keeps
// its slots from being written over.
package pages

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// ErrDamaged means that the file does not hold what was written to it. Remove
// the store and build it again.
var ErrDamaged = errors.New("the page store is damaged")

// A Store is one database. Writer, Publish, Adopt and Close belong to one goroutine
// at a time; everything else is safe on any.
type Store struct {
	slots  *slots
	writer *Conn
	spare  spare
	warmth warmth
	// patchedBytes is the size beyond which pages are written as patches. In a smaller
	// database most pages change several times before the system writes them out, so
	// patches would cost time and save little.
	patchedBytes int64
	cold         []pin // spare memory for Publish

	mu       sync.RWMutex
	versions table
	latest   *Snapshot // the newest published; the store holds a reference
	saved    *Snapshot // the one on disk; the store holds a reference

	evicting sync.Mutex
	packer   packer // guarded by evicting

	checkpointing sync.Mutex
	durable       durable // guarded by checkpointing

	// compactEnd is the slot at which the file could end, if Tidy has found it sparse since the last checkpoint, or else 0.
	compactEnd atomic.Uint32
	hasMoved   atomic.Bool // Tidy has moved pages for the next checkpoint
	isUntidy   atomic.Bool // the last Tidy left some free pages for the next
	isStuck    atomic.Bool // for the last checkpoint it found none to move, so an old snapshot holds the last slots
}

// Open opens the store in the named file, as of its last checkpoint, or makes
// an empty one. It reads the map of the pages, not the pages, so damage to those
// shows only when they are read: see Err.
func Open(fsys disk.FS, name string) (*Store, error) {
	f, err := fsys.Open(name)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", name, err)
	}
	s := &Store{slots: &slots{file: f, cache: newCache(limit.PageCacheBytes)}, patchedBytes: limit.PatchedStoreBytes, durable: durable{dir: fsys}}
	s.slots.moreReferences = map[uint32]int{}
	s.slots.frames.pages = flat.Make[page](limit.FramePoolBytes / Size)
	s.packer.slots = s.slots
	if err = s.load(); err == nil {
		s.warmth = warmth{budget: limit.WarmPageBytes / Size}
		s.writer, err = s.connect(writerTuning)
	}
	if err == nil {
		s.writer.file.publishes = true
		err = s.writer.attach(s.latest)
	}
	if err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("open %s: %w", name, cmp.Or(s.Err(), err))
	}
	return s, nil
}

// SetWarmBytes sets the memory for pages that keep changing, in place of limit.WarmPageBytes.
func (s *Store) SetWarmBytes(bytes int) { s.warmth.budget = bytes / Size }

// DivideCaches leaves the store one part in so many of the usual memory for pages. Nothing
// but the writer may have used the store yet.
func (s *Store) DivideCaches(parts int) error {
	s.slots.cache = newCache(limit.PageCacheBytes / parts)
	s.writer.file.guideBytes /= parts
	s.SetWarmBytes(limit.WarmPageBytes / parts)
	return s.writer.Exec(fmt.Sprint("PRAGMA cache_size=", limit.WriterCacheBytes/parts/Size))
}

// AlwaysPatch has pages written as patches however small the database is. It lets a test reach
// what otherwise takes a large one.
func (s *Store) AlwaysPatch() { s.patchedBytes = 0 }

// Remove deletes a store that is not open. A missing one is not an error.
func Remove(fsys disk.FS, name string) error {
	if err := fsys.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove %s: %w", name, err)
	}
	return fsys.Sync()
}

// Close closes the writer and the file, without a checkpoint. Connections that
// are still open fail once they need the file.
func (s *Store) Close() error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	s.spare.close()
	var err error
	if s.writer != nil {
		err = s.writer.Close()
	}
	return errors.Join(err, s.slots.close())
}

// Err is nil until a page fails to read back, and from then on wraps ErrDamaged.
// SQLite reports only an I/O error, so ask after any failure of the writer.
func (s *Store) Err() error { return s.slots.err() }

// Uncache has the next reads of the file show what the disk has, and not the store's copy or the system's.
// A system that cannot forget its copy goes by that.
func (s *Store) Uncache() {
	_ = s.slots.file.Uncache()
	s.slots.cache.evictAll()
}

// Writer is the one connection whose commits can be published. Like every Conn
// it has no journal.
func (s *Store) Writer() *Conn { return s.writer }

// Buffered is how many bytes of the latest snapshot are only in memory. They are few
// unless a burst or a full disk has kept them there, and then a checkpoint frees them.
func (s *Store) Buffered() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.versions.buffered*Size + s.versions.editBytes
}

// Saved reports whether the last checkpoint is of the latest snapshot.
func (s *Store) Saved() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.saved == s.latest
}

// Publish returns all that the writer has committed. The caller must Release it.
// The cost follows the number of pages changed since the last call.
func (s *Store) Publish() *Snapshot {
	f := s.writer.file
	old := f.base
	if len(f.committed.frames) == 0 && f.committed.shape == old.shape {
		return old.Retain()
	}
	snap := old.successor(f.committed.shape)
	snap.epoch = old.epoch + 1

	cold, patching := s.cold[:0], snap.size > s.patchedBytes
	s.warmth.fit(snap.size)
	s.mu.Lock()
	for n, fr := range f.committed.frames {
		p, was := pin{n, snap.epoch}, s.versions.at(n, old.epoch)
		if was.epoch != 0 {
			old.pins = append(old.pins, pin{n, was.epoch})
		}
		switch {
		case fr.edits != nil && s.versions.frameOf(was).edits == nil:
			s.warmth.edited = append(s.warmth.edited, n)
		case fr.buf == nil:
		case fr.isRewritten:
			cold = append(cold, p)
		default:
			if patching {
				fr.slot = was.slot
				s.slots.retain(fr.place)
			}
			if !s.warmth.note(p, was, &s.versions) {
				cold = append(cold, p)
			}
		}
		s.versions.push(n, snap.epoch, fr)
	}
	snap.chunks = s.versions.chunks.Len()
	snap.older, old.newer = old, snap
	s.latest = snap
	s.mu.Unlock()

	f.committed.forget()
	s.cool(cold)
	s.cold = cold[:0:min(cap(cold), limit.CooledPageBytes/Size)]
	f.base = snap.Retain()
	old.Release() // the writer's
	old.Release() // the store's
	return snap.Retain()
}

// read copies page n as of an epoch.
func (s *Store) read(dst *page, n uint32, epoch uint64, caches caching) error {
	s.mu.RLock()
	fr := s.versions.frameOf(s.versions.at(n, epoch))
	if fr.buf != nil {
		*dst = *fr.buf // under the lock, as a checkpoint may recycle buf
		s.mu.RUnlock()
		return nil
	}
	if fr.edits != nil { // A checkpoint may give the version another place meanwhile, and use its slots again.
		s.slots.retain(fr.place)
		defer s.slots.release(fr.place)
	}
	s.mu.RUnlock()
	return s.slots.readFrame(dst, fr, caches)
}

// unlink forgets a published snapshot that nobody holds. The versions that it
// pinned pass to the next older snapshot if that sees them too.
func (s *Store) unlink(snap *Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	older := snap.older
	for _, p := range snap.pins {
		if older != nil && older.epoch >= p.epoch {
			older.pins = append(older.pins, p)
		} else {
			s.slots.discard(s.versions.drop(p))
		}
	}
	if older != nil {
		older.newer = snap.newer
	}
	snap.newer.older = older // the newest is never unlinked: the store holds it
	snap.pins, snap.older, snap.newer = nil, nil, nil
}

var (
	writerTuning = tuning{
		cacheBytes: limit.WriterCacheBytes, heapBytes: limit.WriterHeapBytes + limit.FullTextHeapBytes, spillBytes: limit.WriterSpillBytes,
		guideBytes: limit.WriterGuideBytes, writer: true, caching: cacheInteriors,
	}
	forkTuning = tuning{cacheBytes: limit.ConnCacheBytes, heapBytes: limit.ConnHeapBytes, spillBytes: limit.ConnSpillBytes, guideBytes: limit.ConnCacheBytes}
)
