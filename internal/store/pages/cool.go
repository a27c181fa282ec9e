package pages

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// At the peak rate, most of the pages that change between two checkpoints change
// once. Those that have not changed lately are written to free slots ahead of the
// checkpoint, without a sync, so that the system can have their memory back. One
// that changes again frees its slot for the next, and the disk sees about as much as before.

// warmth tracks the pages that changed last. It belongs to the publisher.
type warmth struct {
	most   int    // pages
	pages  int    // whose newest version is in queue
	queue  []pin  // every version after cooled, oldest first, less some that were replaced
	cooled uint64 // a generation
}

// note records a new version, which replaces that of generation was.
func (w *warmth) note(p pin, was uint64) {
	if w.queue = append(w.queue, p); was <= w.cooled {
		w.pages++
	}
}

// cool writes out the pages that are no longer among the latest to change. It leaves
// them in memory if there are so many that someone would be kept waiting, or if it fails.
func (s *Store) cool() {
	if !s.checkpointing.TryLock() { // a checkpoint may be reading their buffers
		return
	}
	defer s.checkpointing.Unlock()
	cold, bufs := s.takeCold()
	if len(cold) == 0 || len(cold) > limit.CooledPageBytes/Size {
		return
	}
	places, err := s.slots.write(bufs)
	if err != nil {
		return
	}
	s.evict(cold, places, s.latest)
}

// takeCold returns the buffers of the pages that have cooled. The latest snapshot pins them.
func (s *Store) takeCold() (cold []uint32, bufs []*page) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w := &s.warmth
	newest := func(p pin) *version { return s.versions.at(p.page, s.latest.generation) }
	replaced := func(p pin) bool { return newest(p).generation != p.generation }
	for ; len(w.queue) > 0 && (w.pages > w.most || w.queue[0].generation == w.cooled); w.queue = w.queue[1:] {
		p := w.queue[0]
		if w.cooled = p.generation; replaced(p) {
			continue
		}
		if w.pages--; newest(p).buf != nil {
			cold, bufs = append(cold, p.page), append(bufs, newest(p).buf)
		}
	}
	if len(w.queue) > 4*w.most {
		w.queue = slices.DeleteFunc(w.queue, replaced)
	}
	return cold, bufs
}
