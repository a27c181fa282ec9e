package pages

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A place is where a page is in the file, and its checksum. The checksum travels
// with the pointer, not with the page, so a lost or misplaced write is caught too.
type place struct {
	slot uint32 // 0 is nowhere
	sum  uint32
}

const firstSlot = 2 * rootBytes / Size // the roots come first

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// slots is the file, seen as an array of pages that are written once and later freed.
type slots struct {
	file   disk.File
	closed atomic.Bool
	damage atomic.Pointer[error]
	cache  [limit.PageCacheBytes / Size]cached // by slot, direct-mapped

	mu     sync.Mutex
	used   []uint64 // a bit for each slot from firstSlot on
	lowest int      // no word of used before this one has a free slot
}

type cached struct {
	sync.Mutex
	place
	buf *page
}

func (s *slots) close() error {
	if s.closed.Swap(true) {
		return nil
	}
	return s.file.Close()
}

func (s *slots) err() error {
	if err := s.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// readFrame copies a frame's content. keep says that it is worth caching.
func (s *slots) readFrame(dst *page, fr frame, keep bool) error {
	switch {
	case fr.buf != nil:
		*dst = *fr.buf
		return nil
	case fr.slot == 0:
		clear(dst[:])
		return nil
	}
	c := &s.cache[int(fr.slot)%len(s.cache)]
	if c.get(dst, fr.place) {
		return nil
	}
	err := s.read(dst, fr.place)
	if err == nil && keep {
		c.put(dst, fr.place)
	}
	return err
}

func (c *cached) get(dst *page, p place) bool {
	c.Lock()
	defer c.Unlock()
	if c.place == p {
		*dst = *c.buf
	}
	return c.place == p
}

func (c *cached) put(src *page, p place) {
	c.Lock()
	defer c.Unlock()
	if c.buf == nil {
		c.buf = new(page)
	}
	c.place, *c.buf = p, *src
}

func (c *cached) evict(slot uint32) {
	c.Lock()
	defer c.Unlock()
	if c.slot == slot {
		c.place = place{}
	}
}

// read reads and checks one slot. A page that cannot be read is as lost as one
// that reads wrongly, so both count as damage.
func (s *slots) read(dst *page, p place) error {
	n, err := s.file.ReadAt(dst[:], int64(p.slot)*Size)
	switch {
	case n == Size && crc32.Checksum(dst[:], castagnoli) == p.sum:
		return nil
	case s.closed.Load():
		return fmt.Errorf("the page store: %w", fs.ErrClosed)
	case n == Size:
		err = errors.New("wrong checksum")
	}
	err = fmt.Errorf("%w: slot %d: %w", ErrDamaged, p.slot, err)
	s.damage.CompareAndSwap(nil, &err)
	return err
}

// write puts pages in free slots, without syncing. On failure it keeps none.
//
// It makes one call a page even where slots are adjacent. Linux caches a larger
// write as one unit, and later counts all of it as dirty when one slot is reused.
func (s *slots) write(bufs []*page) ([]place, error) {
	places := s.allocate(len(bufs))
	for i, buf := range bufs {
		p := &places[i]
		p.sum = crc32.Checksum(buf[:], castagnoli)
		s.cache[int(p.slot)%len(s.cache)].evict(p.slot)
		if _, err := s.file.WriteAt(buf[:], int64(p.slot)*Size); err != nil {
			s.free(places...)
			return nil, fmt.Errorf("write pages: %w", err)
		}
	}
	return places, nil
}

// allocate takes the lowest free slots, so that the file's tail empties.
func (s *slots) allocate(n int) []place {
	s.mu.Lock()
	defer s.mu.Unlock()
	places := make([]place, 0, n)
	for len(places) < n {
		if s.lowest == len(s.used) {
			s.used = append(s.used, 0)
		}
		word := &s.used[s.lowest]
		if bit := bits.TrailingZeros64(^*word); bit < 64 {
			*word |= 1 << bit
			places = append(places, place{slot: uint32(firstSlot + s.lowest*64 + bit)})
		} else {
			s.lowest++
		}
	}
	return places
}

// claim marks a slot as used while the map is loaded, and says whether it was free.
func (s *slots) claim(slot uint32) bool {
	i := int(slot - firstSlot)
	for i/64 >= len(s.used) {
		s.used = append(s.used, 0)
	}
	was := s.used[i/64]
	s.used[i/64] |= 1 << (i % 64)
	return s.used[i/64] != was
}

func (s *slots) free(places ...place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range places {
		if p.slot != 0 {
			i := int(p.slot - firstSlot)
			s.used[i/64] &^= 1 << (i % 64)
			s.lowest = min(s.lowest, i/64)
		}
	}
}

// discard frees what a frame owns.
func (s *slots) discard(fr frame) {
	if fr.buf != nil {
		buffers.Put(fr.buf)
	} else {
		s.free(fr.place)
	}
}

// shrink gives back the file's free tail if that is most of it, as after a
// large sort. A failure only leaves the file longer than it need be.
func (s *slots) shrink() {
	s.mu.Lock()
	defer s.mu.Unlock()
	words := len(s.used)
	for words > 0 && s.used[words-1] == 0 {
		words--
	}
	end := int64(firstSlot+words*64) * Size
	if size, err := s.file.Size(); err == nil && size > 2*end+limit.ConnSpillBytes {
		_ = s.file.Truncate(end)
	}
}
