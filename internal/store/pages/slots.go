package pages

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/btree"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A place is where a page is in the file, and its checksum. The checksum travels
// with the pointer, not with the page, so a lost or misplaced write is caught too.
type place struct {
	slot uint32 // has the page, or the base of its patch; 0 is nowhere
	sum  uint32 // of the page as it is after patching, followed by the edits at the end of the patch

	// These are zero if there is no patch.
	patchSlot   uint32
	patchOffset uint8 // in grains

	room room
	// counts has the patch's length in its low bits, and above those how many cells a leaf can lose at the least.
	counts uint16
}

const (
	patchLengthBits = 11
	mostSpareCells  = 1<<(16-patchLengthBits) - 1
	// The longest patch, with the head of its last edits, must fit those bits.
	_ = uint(1<<patchLengthBits - limit.PagePatchBytes - binary.MaxVarintLen32)
)

func (p place) patchBytes() int { return int(p.counts % (1 << patchLengthBits)) }
func (p place) spareCells() int { return int(p.counts >> patchLengthBits) }

// setSlack is for the place of a leaf that takes edits, before it is given a patch.
func (p *place) setSlack(s btree.Slack) {
	p.room, p.counts = room(min(1+s.Bytes/grain, math.MaxUint8)), uint16(min(s.Cells, mostSpareCells))<<patchLengthBits
}

// grain is the unit in which one byte can measure a page.
const grain = Size / 256

// A room says whether a page takes edits unread, and how many grains it has free at the least.
type room uint8

const noEdits room = 0

func (r room) bytes() int { return (int(r) - 1) * grain }

// placeOf begins the place of a page that is about to be written.
func placeOf(buf *page) place {
	p := place{sum: crc32.Checksum(buf[:], castagnoli)}
	if slack, takesEdits := buf.Slack(); takesEdits {
		p.setSlack(slack)
	}
	return p
}

const firstSlot = 2 * rootBytes / Size // the roots come first

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// slots is the file, seen as an array of blocks that are written once and later freed.
// A slot holds one whole page, or the patches of several. It is free once no place refers to it.
type slots struct {
	file   disk.File
	closed atomic.Bool
	damage atomic.Pointer[error]
	cache  cache
	frames framePool

	mu sync.Mutex
	// groups has the slots from firstSlot on.
	groups []slotGroup
	// moreReferences counts, for a few slots, the references beyond those that a byte can.
	moreReferences map[uint32]int
	usedCount      int // of the slots that have references
	length         int // of the file, in slots
	lowest         int // no group before this one has a free slot

	syncFailed bool // belongs to the caller of sync
}

const groupSlots = 64

// A slotGroup is the state of some adjacent slots. Each of its words has a bit for each.
type slotGroup struct {
	references [groupSlots]uint8
	used       uint64 // they have references
	written    uint64 // since the last sync began
	syncing    uint64 // they were written before that, and no sync has succeeded since
	// sums has the checksums of the slots in written and syncing. It is nil while there are none.
	sums *[groupSlots]uint32
}

// groupOf returns a slot's group, and the slot's place there.
func (s *slots) groupOf(slot uint32) (*slotGroup, uint32) {
	return &s.groups[(slot-firstSlot)/groupSlots], (slot - firstSlot) % groupSlots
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

// readFrame copies a frame's content.
func (s *slots) readFrame(dst *page, fr frame, caches caching) error {
	switch {
	case fr.buf != nil:
		*dst = *fr.buf
		return nil
	case fr.slot == 0:
		clear(dst[:])
		return nil
	case !s.cache.get(dst, fr.place):
		if err := s.read(dst, fr.place); err != nil {
			return err
		}
		if caches == cacheAll || caches == cacheInteriors && dst.IsInterior() {
			s.cache.put(dst, fr.place)
		}
	}
	return s.asDamage(fr.place, dst.Apply(fr.edits))
}

// asDamage records a failure to read a page, if there is one. A page that cannot be read is as lost as one that reads wrongly.
func (s *slots) asDamage(p place, err error) error {
	switch {
	case err == nil:
		return nil
	case s.closed.Load():
		return fmt.Errorf("the page store: %w", fs.ErrClosed)
	}
	damage := fmt.Errorf("%w: slot %d: %w", ErrDamaged, p.slot, err)
	s.damage.CompareAndSwap(nil, &damage)
	return damage
}

// read reads and checks one page.
func (s *slots) read(dst *page, p place) error {
	if err := s.readAt(dst[:], p.slot, 0); err != nil {
		return s.asDamage(p, err)
	}
	var edits []byte
	if p.patchSlot != 0 {
		buf := buffers.Get().(*page)
		defer buffers.Put(buf)
		patch, err := s.appendPatch(buf[:0], p)
		if err == nil {
			edits, err = applyPatch(dst, patch)
		}
		if err != nil {
			return s.asDamage(p, err)
		}
	}
	if crc32.Update(crc32.Checksum(dst[:], castagnoli), castagnoli, edits) != p.sum {
		return s.asDamage(p, errors.New("wrong checksum"))
	}
	return s.asDamage(p, applyEdits(dst, edits))
}

// appendPatch appends a page's patch, unchecked, if it has one.
func (s *slots) appendPatch(b []byte, p place) ([]byte, error) {
	if p.patchSlot == 0 {
		return b, nil
	}
	from := len(b)
	b = slices.Grow(b, p.patchBytes())[:from+p.patchBytes()]
	return b, s.readAt(b[from:], p.patchSlot, int(p.patchOffset)*grain)
}

func (s *slots) readAt(b []byte, slot uint32, offset int) error {
	n, err := s.file.ReadAt(b, int64(slot)*Size+int64(offset))
	if n == len(b) {
		return nil
	}
	return err
}

// writeSlot puts a block in a free slot, without syncing, and returns that with one reference.
//
// It makes one call a slot even where slots are adjacent. Linux caches a larger
// write as one unit, and later counts all of it as dirty when one slot is reused.
func (s *slots) writeSlot(buf *page) (uint32, error) {
	slot := s.allocate()
	s.cache.evict(slot)
	if _, err := s.file.WriteAt(buf[:], int64(slot)*Size); err != nil {
		s.release(place{slot: slot})
		return 0, fmt.Errorf("write pages: %w", err)
	}
	sum := crc32.Checksum(buf[:], castagnoli)
	s.mu.Lock()
	defer s.mu.Unlock()
	g, i := s.groupOf(slot)
	if g.sums == nil {
		g.sums = new([groupSlots]uint32)
	}
	g.written, g.sums[i] = g.written|1<<i, sum
	return slot, nil
}

// writeWhole puts pages in slots of their own, without syncing. On failure it keeps none.
func (s *slots) writeWhole(bufs []*page) ([]place, error) {
	places := make([]place, len(bufs))
	for i, buf := range bufs {
		slot, err := s.writeSlot(buf)
		if err != nil {
			s.release(places...)
			return nil, err
		}
		places[i] = placeOf(buf)
		places[i].slot = slot
	}
	return places, nil
}

// sync makes durable every slot that has been written. It is for one goroutine at a time.
func (s *slots) sync() error {
	if s.syncFailed {
		if err := s.rewrite(); err != nil {
			return err
		}
	}
	s.eachGroup(func(g *slotGroup) { g.syncing, g.written = g.syncing|g.written, 0 })
	err := s.file.Sync()
	s.syncFailed = err != nil
	if err == nil {
		s.eachGroup(func(g *slotGroup) {
			if g.syncing = 0; g.written == 0 {
				g.sums = nil
			}
		})
	}
	return err
}

func (s *slots) eachGroup(visit func(*slotGroup)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.groups {
		visit(&s.groups[i])
	}
}

// rewrite writes again the slots that a failed sync may have lost: see disk.File.
// The system may have dropped its copy of one since, and the store is then damaged.
func (s *slots) rewrite() error {
	var doubtful []place
	s.mu.Lock()
	for slot := uint32(firstSlot); int(slot) < firstSlot+groupSlots*len(s.groups); slot++ {
		if g, i := s.groupOf(slot); (g.written|g.syncing)&(1<<i) != 0 {
			s.refer(slot)
			doubtful = append(doubtful, place{slot: slot, sum: g.sums[i]})
		}
	}
	s.mu.Unlock()
	defer s.release(doubtful...)
	buf := new(page)
	for _, p := range doubtful {
		if err := s.readAt(buf[:], p.slot, 0); err != nil {
			return err
		}
		if crc32.Checksum(buf[:], castagnoli) != p.sum {
			return s.asDamage(p, errors.New("a failed sync has lost it"))
		}
		if _, err := s.file.WriteAt(buf[:], int64(p.slot)*Size); err != nil {
			return err
		}
	}
	return nil
}

// allocate takes the lowest free slot, so that the file's tail empties.
func (s *slots) allocate() uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.lowest < len(s.groups) && ^s.groups[s.lowest].used == 0 {
		s.lowest++
	}
	slot := uint32(firstSlot + groupSlots*s.lowest)
	if s.lowest < len(s.groups) {
		slot += uint32(bits.TrailingZeros64(^s.groups[s.lowest].used))
	}
	s.refer(slot)
	return slot
}

func (s *slots) refer(slot uint32) {
	for int(slot-firstSlot)/groupSlots >= len(s.groups) {
		s.groups = append(s.groups, slotGroup{})
	}
	g, i := s.groupOf(slot)
	switch g.references[i] {
	case math.MaxUint8:
		s.moreReferences[slot]++
		return
	case 0:
		g.used |= 1 << i
		s.usedCount, s.length = s.usedCount+1, max(s.length, int(slot)+1)
	}
	g.references[i]++
}

// unrefer undoes refer.
func (s *slots) unrefer(slot uint32) {
	g, i := s.groupOf(slot)
	if g.references[i] == math.MaxUint8 {
		if s.moreReferences[slot] > 0 {
			s.moreReferences[slot]--
			return
		}
		delete(s.moreReferences, slot)
	}
	if g.references[i]--; g.references[i] == 0 {
		g.used, g.written, g.syncing = g.used&^(1<<i), g.written&^(1<<i), g.syncing&^(1<<i)
		s.usedCount, s.lowest = s.usedCount-1, min(s.lowest, int(slot-firstSlot)/groupSlots)
	}
}

// retain adds a reference to each slot of a place.
func (s *slots) retain(p place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, slot := range p.slots() {
		if slot != 0 {
			s.refer(slot)
		}
	}
}

// release undoes retain.
func (s *slots) release(places ...place) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range places {
		for _, slot := range p.slots() {
			if slot != 0 {
				s.unrefer(slot)
			}
		}
	}
}

func (p place) slots() [2]uint32 { return [2]uint32{p.slot, p.patchSlot} }

// discard frees what a frame owns.
func (s *slots) discard(fr frame) {
	if fr.buf != nil {
		s.frames.put(fr.buf)
	}
	if fr.slot != 0 {
		s.release(fr.place)
	}
}
