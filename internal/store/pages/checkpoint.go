package pages

import (
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/store/disk"
)

// durable is what the newest root on disk points at.
type durable struct {
	dir       disk.FS
	named     bool // the file's name has been synced
	sequence  uint64
	directory []place
	maps      []place // one for each chunk

	// A root whose write failed may have reached the disk all the same. What it
	// points at is kept until another has replaced it.
	doubtful      []*Snapshot
	doubtfulSlots []place
}

// A draft is a checkpoint whose pages are written, but not its root.
type draft struct {
	pages     []uint32 // those that were only in memory
	places    []place  // where they went
	maps      []place
	directory []place
	added     []place // pages of the map and the directory that are new
	replaced  []place // and those that they replace
}

// Checkpoint saves a published snapshot, which the caller holds. After a crash at
// any point, Open finds either it or the checkpoint before. On failure nothing
// is lost from memory, and a later call may succeed. A snapshot no newer than
// the last one saved is skipped.
func (s *Store) Checkpoint(snap *Snapshot) error {
	if snap.store != s || snap.parent != nil {
		return errors.New("checkpoint: not a snapshot that this store published")
	}
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if snap.generation <= s.saved.generation {
		return nil
	}
	var d draft
	if err := s.writeDraft(&d, snap); err != nil {
		s.slots.free(d.places...)
		s.slots.free(d.added...)
		return fmt.Errorf("checkpoint: %w", err)
	}
	s.evict(d.pages, d.places, snap)
	if err := s.writeRoot(&d, snap); err != nil {
		s.durable.doubtful = append(s.durable.doubtful, snap.Retain())
		s.durable.doubtfulSlots = append(s.durable.doubtfulSlots, d.added...)
		return fmt.Errorf("checkpoint: %w", err)
	}
	s.settle(&d, snap)
	return nil
}

func (s *Store) writeDraft(d *draft, snap *Snapshot) (err error) {
	d.maps = append(slices.Clone(s.durable.maps), make([]place, snap.chunks-len(s.durable.maps))...)
	for c := range d.maps {
		if err := s.writeChunk(d, snap, c); err != nil {
			return err
		}
	}
	if len(d.maps) > maxDirectory*placesPerPage {
		return errors.New("the database is too large")
	}
	if d.directory, err = s.slots.write(packPlaces(d.maps)); err != nil {
		return err
	}
	d.added = append(d.added, d.directory...)
	d.replaced = append(d.replaced, s.durable.directory...)
	if err := s.slots.file.Sync(); err != nil {
		return fmt.Errorf("sync pages: %w", err)
	}
	return nil
}

// writeChunk writes a chunk's new pages and its page of the map, if it changed.
func (s *Store) writeChunk(d *draft, snap *Snapshot, c int) error {
	var (
		places  [placesPerPage]place
		numbers []uint32
		bufs    []*page // safe without the lock: snap pins them, and only evict takes them
		changed = d.maps[c].slot == 0
	)
	s.mu.RLock()
	for i := range places {
		n := uint32(c*placesPerPage + i)
		if v := s.versions.at(n, snap.generation); v != nil {
			places[i] = v.place
			changed = changed || v.generation > s.saved.generation
			if v.buf != nil {
				numbers, bufs = append(numbers, n), append(bufs, v.buf)
			}
		}
	}
	s.mu.RUnlock()
	if !changed {
		return nil
	}

	written, err := s.slots.write(bufs)
	if err != nil {
		return err
	}
	d.pages, d.places = append(d.pages, numbers...), append(d.places, written...)
	for i, n := range numbers {
		places[n%placesPerPage] = written[i]
	}
	if written, err = s.slots.write(packPlaces(places[:])); err != nil {
		return err
	}
	d.added, d.replaced = append(d.added, written[0]), append(d.replaced, d.maps[c])
	d.maps[c] = written[0]
	return nil
}

// evict frees the memory of pages that have been written to those places.
func (s *Store) evict(pages []uint32, places []place, snap *Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, n := range pages {
		v := s.versions.at(n, snap.generation)
		buffers.Put(v.buf)
		v.frame = frame{place: places[i]}
	}
}

func (s *Store) writeRoot(d *draft, snap *Snapshot) error {
	r := root{Sequence: s.durable.sequence + 1, Bytes: snap.size, Cookie: snap.cookie, Chunks: uint32(len(d.maps))}
	putPlaces(r.Directory[:], d.directory)
	if _, err := s.slots.file.WriteAt(r.encode(), r.offset()); err != nil {
		return fmt.Errorf("write root: %w", err)
	}
	if err := s.slots.file.Sync(); err != nil {
		return fmt.Errorf("sync root: %w", err)
	}
	if !s.durable.named {
		if err := s.durable.dir.Sync(); err != nil {
			return fmt.Errorf("sync folder: %w", err)
		}
		s.durable.named = true
	}
	return nil
}

// settle lets go of all that only the earlier roots needed.
func (s *Store) settle(d *draft, snap *Snapshot) {
	s.mu.Lock()
	was := s.saved
	s.saved = snap.Retain()
	s.dirty = s.versions.newerThan(snap.generation)
	s.mu.Unlock()

	du := &s.durable
	for _, old := range append(du.doubtful, was) {
		old.Release()
	}
	s.slots.free(d.replaced...)
	s.slots.free(du.doubtfulSlots...)
	du.sequence++
	du.directory, du.maps, du.doubtful, du.doubtfulSlots = d.directory, d.maps, nil, nil
	s.slots.shrink()
}
