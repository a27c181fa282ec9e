package pages

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// Branch opens a connection with the writer's room, attached to a published
// snapshot. Branch belongs to the writer's goroutine. The connection may work on any goroutine while the writer goes on, and then either
// be closed or take the writer's place.
func (s *Store) Branch(snap *Snapshot) (*Conn, error) {
	c, err := s.connect(writerTuning)
	if err != nil {
		return nil, err
	}
	if err := c.Attach(snap); err != nil {
		_ = c.Close()
		return nil, err
	}
	if w := s.writer.file; w.base == snap && len(w.committed.frames) == 0 {
		c.file.editing().editor.Learn(&w.editing().editor)
	}
	return c, nil
}

// WriteOut moves what a branch has committed from memory to free slots, and waits for the
// disk. The first checkpoint after Adopt then has little to do. A failure loses nothing.
// The branch must not be in a transaction.
func (s *Store) WriteOut(branch *Conn) error {
	f := branch.file
	if err := startSpill(s.slots, &f.committed).land(s.slots, &f.committed); err != nil {
		return fmt.Errorf("write out a branch: %w", err)
	}
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	return s.slots.sync()
}

// paceBranch precedes a spill. It has a branch wait for the disk now and then, since the fsync of a saved write
// would queue behind all that the branch had left for one sync. See journal/migrations-that-do-not-stall.md.
func (f *file) paceBranch(bytes int) {
	if f.temporary {
		f = f.main
	}
	if !f.writer || f.publishes || f.base == nil {
		return
	}
	s := f.base.store
	if f.unsynced += bytes; f.unsynced >= limit.BranchSyncBytes && s.checkpointing.TryLock() {
		defer s.checkpointing.Unlock()
		f.unsynced = 0
		_ = s.slots.sync() // The next sync writes again what this one may have lost.
	}
}

// Adopt makes a branch the writer, and publishes what it has committed. That undoes
// all that the writer has done since the branch began, though its snapshots stay as
// they are. Neither may be in a transaction.
func (s *Store) Adopt(branch *Conn) {
	latest, f := s.Publish(), branch.file
	origin := f.base
	for _, n := range s.changedSince(origin) {
		if _, own := f.committed.frames[n]; own || isBeyond(n, f.committed.size) {
			continue
		}
		f.committed.set(s.slots, n, origin.copyFrame(n))
	}
	_ = s.writer.Close() // it has nothing unpublished
	s.writer, f.base, f.publishes = branch, latest, true
	adopted := s.Publish()
	if latest.schema != origin.schema {
		adopted.schema = schemas.Add(1) // the two may have counted to one cookie by different changes
	}
	adopted.Release()
	origin.Release()
}

// copyFrame returns a frame with the content of a page, which the caller owns. It reads nothing from the disk.
func (s *Snapshot) copyFrame(n uint32) frame {
	s.store.mu.RLock()
	defer s.store.mu.RUnlock()
	fr := s.frameOf(n)
	if fr.buf != nil {
		buf := s.store.slots.frames.get()
		*buf = *fr.buf
		return frame{content: content{buf: buf}}
	}
	s.store.slots.retain(fr.place)
	fr.edits = slices.Clip(fr.edits) // The page's newer versions go on from these.
	return fr
}

// changedSince lists the pages that have a version newer than a published snapshot's.
func (s *Store) changedSince(snap *Snapshot) (pages []uint32) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for n := range uint32(s.versions.chunks.Len() * placesPerPage) {
		if s.versions.newest(n).epoch > snap.epoch {
			pages = append(pages, n)
		}
	}
	return pages
}
