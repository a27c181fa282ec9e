package pages

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// At the peak rate, most of the pages that change between two checkpoints change once.
// They are written to free slots as soon as they are published, without a sync, while
// they and their bases are still in the processor's cache. A page that changes again
// soon is warm, and stays in memory for as long as that goes on.

// warmth tracks the warm pages. It belongs to the publisher.
type warmth struct {
	budget int      // pages, which the cache's interior pages share
	most   int      // pages; edits may take as much memory again
	edited []uint32 // the pages with edits in memory, by the time of their first; some have been written since
	queue  []pin    // oldest first; some have been replaced or written since
}

// fit gives the warm pages the memory that the cache does not need. About one page in a
// hundred is an interior one, and those are read far more often.
func (w *warmth) fit(databaseBytes int64) {
	w.most = int(max(int64(w.budget)-databaseBytes/Size/100, int64(w.budget)/2))
}

// span is how many epochs may pass between two changes of a warm page. At the peak
// rate, pages that change less often would be pushed out before their next change.
func (w *warmth) span() uint64 { return uint64(w.most / 10) }

// note records a new version in memory, and reports whether it is warm.
func (w *warmth) note(p pin, was *version, versions *table) bool {
	warm := versions.frameOf(was).buf != nil || was.epoch == 0 || was.epoch+w.span() > p.epoch
	if warm {
		w.queue = append(w.queue, p)
	}
	return warm
}

// takeCooled appends the warm versions that have stopped changing by an epoch, and those that have not
// changed for longest if there are too many. The latest snapshot pins them.
func (w *warmth) takeCooled(cold []pin, epoch uint64, versions *table) []pin {
	excess := versions.buffered - len(cold) - w.most
	gone := func(p pin) bool {
		v := versions.newest(p.page)
		return v.epoch != p.epoch || v.content == 0
	}
	for ; len(w.queue) > 0 && (excess > 0 || w.queue[0].epoch+w.span() < epoch); w.queue = w.queue[1:] {
		if !gone(w.queue[0]) {
			cold = append(cold, w.queue[0])
			excess--
		}
	}
	if len(w.queue) > 4*w.most {
		w.queue = slices.DeleteFunc(w.queue, gone)
	}
	return cold
}

// takeEdited appends the versions whose edits have waited longest, if edits take too much memory.
// It takes enough for their patches to fill several slots, and too few to keep anyone waiting.
func (w *warmth) takeEdited(cold []pin, versions *table) []pin {
	const mostAtOnce = 512
	excess := versions.editBytes - w.most*Size
	if excess <= 0 {
		return cold
	}
	excess += w.most * Size / 64
	from := len(cold)
	for ; excess > 0 && len(w.edited) > 0 && len(cold)-from < mostAtOnce; w.edited = w.edited[1:] {
		v := versions.newest(w.edited[0])
		if p, fr := (pin{w.edited[0], v.epoch}), versions.frameOf(v); fr.edits != nil && !slices.Contains(cold[from:], p) {
			cold, excess = append(cold, p), excess-fr.editBytes()
		}
	}
	return cold
}

// tidy bounds the list of edited pages, where those that a checkpoint has written would otherwise pile up.
func (w *warmth) tidy(versions *table) {
	if len(w.edited) <= 2*versions.contents.len()+w.most {
		return
	}
	isListed := map[uint32]bool{}
	w.edited = slices.DeleteFunc(w.edited, func(n uint32) bool {
		if isListed[n] || versions.frameOf(versions.newest(n)).edits == nil {
			return true
		}
		isListed[n] = true
		return false
	})
}

// cool writes out the cold versions, and those that are warm no longer. It leaves them
// in memory if there are so many that someone would be kept waiting, or if it fails.
func (s *Store) cool(cold []pin) {
	if len(cold) > limit.CooledPageBytes/Size {
		return
	}
	if !s.evicting.TryLock() { // a checkpoint is at it
		s.warmth.queue = append(s.warmth.queue, cold...)
		return
	}
	defer s.evicting.Unlock()
	s.mu.RLock()
	s.warmth.tidy(&s.versions)
	cold = s.warmth.takeCooled(cold, s.latest.epoch, &s.versions)
	cold = s.warmth.takeEdited(cold, &s.versions)
	s.mu.RUnlock()
	if len(cold) <= limit.CooledPageBytes/Size {
		_ = s.evict(cold)
	}
}

// evict moves versions from memory to disk, unless they are there already. The caller
// holds s.evicting, and a snapshot that pins them.
func (s *Store) evict(versions []pin) error {
	const batch = 512 // pages whose patches are packed together
	for some := range slices.Chunk(versions, batch) {
		frames, pins := s.packer.frames[:0], some[:0] // safe without the lock, since only evict takes their buffers
		s.mu.RLock()
		for _, p := range some {
			if v := s.versions.at(p.page, p.epoch); v.content != 0 {
				frames, pins = append(frames, s.versions.frameOf(v)), append(pins, p)
			}
		}
		s.mu.RUnlock()
		s.packer.frames = frames
		places, err := s.packer.write()
		if err != nil {
			return err
		}
		s.mu.Lock()
		for i, p := range pins {
			s.slots.discard(s.versions.evict(p, places[i]))
		}
		s.mu.Unlock()
	}
	return nil
}
