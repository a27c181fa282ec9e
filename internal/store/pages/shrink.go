package pages

// A file gives room back in two checkpoints. The first frees the slots of all that has been deleted. If most of
// the file is then free, the writer moves the last pages to the first free slots, and the second cuts off the tail.

// mostForgotten is how many free pages one Tidy lets go of. Writes wait meanwhile, and a large table that is dropped frees a million.
const mostForgotten = 16384

// Tidy prepares for a checkpoint: it lets go of the content of SQLite's free pages, and moves pages
// if the store IsSparse. It belongs to the writer's goroutine, and SQLite must have no transaction open.
func (s *Store) Tidy() error {
	f := s.writer.file
	p := f.editing()
	free, err := p.editor.FreePages()
	forgotten := 0
	for ; len(free) > 0 && forgotten < mostForgotten; free = free[1:] {
		n := ofSQLite(free[0] - 1)
		if fr := p.peek(n); fr.buf != nil || fr.slot != 0 {
			p.forget(free[0])
			f.committed.set(s.slots, n, frame{})
			forgotten++
		}
	}
	s.isUntidy.Store(len(free) > 0)
	if err != nil || len(free) > 0 || !s.IsSparse() {
		return err
	}
	used, _ := s.slots.extent()
	s.compactEnd.Store(uint32(used + spareSlots/2))
	return s.moveDown(s.compactEnd.Load())
}

// IsSparse reports whether another checkpoint, after Tidy, may make the file much shorter.
func (s *Store) IsSparse() bool {
	used, length := s.slots.extent()
	return s.isUntidy.Load() || length > 3*used+spareSlots && !s.isStuck.Load()
}

// moveDown has pages written again that use a slot from end on.
func (s *Store) moveDown(end uint32) error {
	const mostMoved = 4096 // Writes wait meanwhile.
	f, moved := s.writer.file, 0
	for n := uint32(0); int(n) < f.base.chunks*placesPerPage && moved < mostMoved; n++ {
		if fr := f.pager.peek(n); max(fr.slot, fr.patchSlot) < end {
			continue
		}
		buf := s.slots.frames.get()
		if err := f.readPage(buf, n, cacheNone); err != nil {
			s.slots.frames.put(buf)
			return err
		}
		f.committed.set(s.slots, n, frame{content: content{buf: buf}, isRewritten: true})
		f.pager.lastNumber = noPage
		moved++
	}
	s.hasMoved.Store(moved > 0)
	return nil
}

// shrink ends a checkpoint.
func (s *Store) shrink() {
	s.slots.cutTail()
	s.isStuck.Store(s.compactEnd.Swap(0) != 0 && !s.hasMoved.Swap(false))
}

// spareSlots is how many free slots are too few to be worth giving back.
const spareSlots = 256

// extent returns how many slots are in use, and how many the file has.
func (s *slots) extent() (used, length int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return firstSlot + s.usedCount, s.length
}

// cutTail gives back the file's free tail if that is most of it. A failure only leaves the file longer than it need be.
func (s *slots) cutTail() {
	s.mu.Lock()
	defer s.mu.Unlock()
	groups := len(s.groups)
	for groups > 0 && s.groups[groups-1].used == 0 {
		groups--
	}
	if end := firstSlot + groupSlots*groups; s.length > 2*end+spareSlots && s.file.Truncate(int64(end)*Size) == nil {
		s.length = end
	}
}
