package pages

import (
	"slices"
	"sync/atomic"
)

// A Snapshot is an immutable state of the database: a published one, or a fork
// that Freeze made. It is reference-counted and safe on any goroutine.
type Snapshot struct {
	store *Store
	refs  atomic.Int32
	shape
	// schema identifies the schema. SQLite's own cookie is not enough, as a fork
	// and the writer can count up to the same value.
	schema uint64

	// A fork lays its frames over its parent.
	parent *Snapshot
	frames map[uint32]frame

	// A published snapshot has these. The list and the pins are guarded by store.mu.
	epoch        uint64
	chunks       int
	older, newer *Snapshot
	pins         []pin // the replaced versions of which it is the newest reader
}

// A shape is what must be known about a database without reading its pages.
type shape struct {
	size   int64
	cookie uint32 // SQLite's count of schema changes
}

// A pin names a version.
type pin struct {
	page  uint32
	epoch uint64
}

var schemas atomic.Uint64

// successor starts a snapshot that follows s, with one reference.
func (s *Snapshot) successor(sh shape) *Snapshot {
	next := &Snapshot{store: s.store, shape: sh, schema: s.schema}
	if sh.cookie != s.cookie {
		next.schema = schemas.Add(1)
	}
	next.refs.Store(1)
	return next
}

// Blank is an empty database in the same store, as a fork of s. The caller must Release it.
func (s *Snapshot) Blank() *Snapshot {
	blank := s.successor(shape{})
	blank.parent = s.Retain()
	return blank
}

// Store is the store that s belongs to.
func (s *Snapshot) Store() *Store { return s.store }

// Bytes is the size of the database.
func (s *Snapshot) Bytes() int64 { return s.size }

// Retain adds a reference. The caller must hold one already.
func (s *Snapshot) Retain() *Snapshot {
	if s.refs.Add(1) <= 1 {
		panic("pages: Retain of a released snapshot")
	}
	return s
}

// Release drops a reference.
func (s *Snapshot) Release() {
	switch refs := s.refs.Add(-1); {
	case refs < 0:
		panic("pages: Release of a released snapshot")
	case refs > 0:
	case s.parent == nil:
		s.store.unlink(s)
	default:
		for _, fr := range s.frames {
			s.store.slots.discard(fr)
		}
		s.frames = nil
		s.parent.Release()
	}
}

// frameOf finds the frame of a page. The caller holds the store's lock.
func (s *Snapshot) frameOf(n uint32) frame {
	for ; s.parent != nil; s = s.parent {
		if fr, ok := s.frames[n]; ok {
			return fr
		}
	}
	return s.store.versions.frameOf(s.store.versions.at(n, s.epoch))
}

func (s *Snapshot) read(dst *page, n uint32, caches caching) error {
	for ; s.parent != nil; s = s.parent {
		if fr, ok := s.frames[n]; ok {
			return s.store.slots.readFrame(dst, fr, cacheAll)
		}
	}
	return s.store.read(dst, n, s.epoch, caches)
}

// A ReadSet is the pages that a connection read from a snapshot. It holds no
// reference. Every snapshot Touches the zero ReadSet.
type ReadSet struct {
	from  *Snapshot
	pages []uint32
	all   bool // too many to list
}

// Touches reports whether the same reading could give another answer on s.
// If not, every page that it read is unchanged, and so is the schema.
func (s *Snapshot) Touches(r ReadSet) bool {
	from := r.from
	switch {
	case from == s:
		return false
	case from == nil || r.all || from.store != s.store || from.schema != s.schema:
		return true
	case from.parent != nil || s.parent != nil || s.epoch < from.epoch:
		return true
	}
	s.store.mu.RLock()
	defer s.store.mu.RUnlock()
	return slices.ContainsFunc(r.pages, func(n uint32) bool {
		return s.store.versions.at(n, s.epoch).epoch > from.epoch
	})
}
