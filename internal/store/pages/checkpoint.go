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
	maps      []place // one for each chunk
	directory []place // the pages above the map, with the top one last

	// A root whose write failed may have reached the disk all the same. What it
	// points at is kept until another has replaced it.
	doubtful      []*Snapshot
	doubtfulSlots []place
}

// A draft is a checkpoint whose pages are written, but not its root.
type draft struct {
	maps      []place
	directory []place
	top       place
	added     []place // pages of the map and the directory that are new
	replaced  []place // and those that they replace
}

// Checkpoint saves a published snapshot, which the caller holds. After a crash at
// any point, Open finds either it or the checkpoint before. On failure nothing
// is lost, and a later call may succeed. A snapshot no newer than the last one
// saved is skipped, unless it is that very one and Tidy has found the file sparse.
func (s *Store) Checkpoint(snap *Snapshot) error {
	if snap.store != s || snap.parent != nil {
		return errors.New("checkpoint: not a snapshot that this store published")
	}
	s.spare.replace(nil)
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if snap.epoch < s.saved.epoch || snap.epoch == s.saved.epoch && s.compactEnd.Load() == 0 {
		return nil
	}
	var d draft
	if err := s.writeDraft(&d, snap); err != nil {
		s.slots.release(d.added...)
		return fmt.Errorf("checkpoint: %w", err)
	}
	if err := s.writeRoot(&d, snap); err != nil {
		s.durable.doubtful = append(s.durable.doubtful, snap.Retain())
		s.durable.doubtfulSlots = append(s.durable.doubtfulSlots, d.added...)
		return fmt.Errorf("checkpoint: %w", err)
	}
	s.supersede(&d, snap)
	return nil
}

// Evict frees the memory of a published snapshot's pages as a checkpoint would, and saves nothing.
func (s *Store) Evict(snap *Snapshot) error { return s.writePages(snap) }

func (s *Store) writeDraft(d *draft, snap *Snapshot) error {
	if err := s.writePages(snap); err != nil {
		return err
	}
	d.maps = append(slices.Clone(s.durable.maps), make([]place, snap.chunks-len(s.durable.maps))...)
	for c := range d.maps {
		if err := s.writeChunk(d, snap, c); err != nil {
			return err
		}
	}
	if err := s.writeDirectory(d); err != nil {
		return err
	}
	if err := s.slots.sync(); err != nil {
		return fmt.Errorf("sync pages: %w", err)
	}
	return nil
}

// writePages writes those of a snapshot's pages that are only in memory.
func (s *Store) writePages(snap *Snapshot) error {
	s.evicting.Lock()
	defer s.evicting.Unlock()
	var buffered []pin
	for c := range snap.chunks {
		s.mu.RLock()
		for i := range placesPerPage {
			n := uint32(c*placesPerPage + i)
			if v := s.versions.at(n, snap.epoch); v.content != 0 {
				buffered = append(buffered, pin{n, v.epoch})
			}
		}
		s.mu.RUnlock()
	}
	return s.evict(buffered)
}

// writeChunk writes a chunk's page of the map, if it has changed.
func (s *Store) writeChunk(d *draft, snap *Snapshot, c int) error {
	var places [placesPerPage]place
	end := s.compactEnd.Load()
	changed := d.maps[c].slot == 0 || end != 0 && d.maps[c].slot >= end
	s.mu.RLock()
	for i := range places {
		v := s.versions.at(uint32(c*placesPerPage+i), snap.epoch)
		places[i] = v.place
		changed = changed || v.epoch > s.saved.epoch
	}
	s.mu.RUnlock()
	if !changed {
		return nil
	}
	written, err := s.writePlaces(places[:])
	if err != nil {
		return err
	}
	d.added, d.replaced = append(d.added, written[0]), append(d.replaced, d.maps[c])
	d.maps[c] = written[0]
	return nil
}

// writeDirectory writes the levels above the map, up to one of a single page.
func (s *Store) writeDirectory(d *draft) (err error) {
	level := d.maps
	for len(level) > 1 {
		level, err = s.writePlaces(level)
		if err != nil {
			return err
		}
		d.directory, d.added = append(d.directory, level...), append(d.added, level...)
	}
	if len(level) == 1 {
		d.top = level[0]
	}
	d.replaced = append(d.replaced, s.durable.directory...)
	return nil
}

// writePlaces spreads places over as many pages as they need, and returns where those are.
func (s *Store) writePlaces(places []place) ([]place, error) {
	var bufs []*page
	for part := range slices.Chunk(places, placesPerPage) {
		buf := buffers.Get().(*page)
		defer buffers.Put(buf)
		clear(buf[:])
		putPlaces(buf[:], part)
		bufs = append(bufs, buf)
	}
	return s.slots.writeWhole(bufs)
}

func (s *Store) writeRoot(d *draft, snap *Snapshot) error {
	r := root{Sequence: s.durable.sequence + 1, Bytes: snap.size, Cookie: snap.cookie, Chunks: uint32(len(d.maps))}
	putPlaces(r.Top[:], []place{d.top})
	if _, err := s.slots.file.WriteAt(r.encode(), r.offset()); err != nil {
		return fmt.Errorf("write root: %w", err)
	}
	if err := s.slots.sync(); err != nil {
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

// supersede lets go of all that only the earlier roots needed.
func (s *Store) supersede(d *draft, snap *Snapshot) {
	s.mu.Lock()
	was := s.saved
	s.saved = snap.Retain()
	s.mu.Unlock()

	du := &s.durable
	for _, old := range append(du.doubtful, was) {
		old.Release()
	}
	s.slots.release(d.replaced...)
	s.slots.release(du.doubtfulSlots...)
	du.sequence++
	du.directory, du.maps, du.doubtful, du.doubtfulSlots = d.directory, d.maps, nil, nil
	s.shrink()
}
