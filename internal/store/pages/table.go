package pages

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/store/btree"
)

// Size is the size of a page in bytes.
const Size = btree.PageSize

type page = btree.Page

// A frame is where one page's content is: in memory, or else on disk, or, if
// neither, all zeros. Whoever holds a frame owns its buffer, and a reference to each
// slot of its place. In a frame that has a buffer, the place is only the slot of an
// earlier version, if there is one, against which a patch may be made.
type frame struct {
	content
	place
	// isRewritten says, until the frame is published, that no patch against an earlier version would be short.
	isRewritten bool
}

// A content is what a frame has in memory: a buffer, or edits, or nothing.
type content struct {
	buf *page
	// edits are to be applied to the page at the frame's place: see btree.Page.Apply. A page's versions
	// share their bytes, so only the store's writer may append to them in place, and only to the newest.
	edits []byte
	used  btree.Slack // the most that they take of the page's
}

// editBytes is about how much memory the edits take.
func (c *content) editBytes() int {
	const bookkeeping = 96
	if c.edits == nil {
		return 0
	}
	return cap(c.edits) + bookkeeping
}

// A version is a page's content from one epoch until the next version's. It
// has numbers in place of pointers, so that the garbage collector need not read it.
type version struct {
	place
	epoch   uint64 // 0 for a page that was never written
	content uint32 // in table.contents, or 0
	older   uint32 // in table.replaced, or 0
}

// A chunk holds the newest version of as many pages as one page of the map on
// disk describes.
type chunk [placesPerPage]version

// A table holds every version of every page, numbered from 0.
type table struct {
	chunks   flat.Array[chunk]
	replaced slab[version]
	contents slab[content]
	// These count, among the pages' newest versions, those that have buffers and the bytes of those that have edits.
	buffered, editBytes int
}

// newest is the newest version of page n, which the table must have room for.
func (t *table) newest(n uint32) *version {
	return &t.chunks.At(int(n / placesPerPage))[n%placesPerPage]
}

// at finds the version of page n that an epoch sees, or the zero version. The
// result is good until the table changes.
func (t *table) at(n uint32, epoch uint64) *version {
	if int(n/placesPerPage) >= t.chunks.Len() {
		return &unwritten
	}
	v := t.newest(n)
	for v.epoch > epoch {
		if v.older == 0 {
			return &unwritten
		}
		v = t.replaced.at(v.older)
	}
	return v
}

var unwritten version

func (t *table) frameOf(v *version) frame {
	if v.content == 0 {
		return frame{place: v.place}
	}
	return frame{content: *t.contents.at(v.content), place: v.place}
}

// count adds a version that has become a newest one to the totals, or with a sign of -1 takes it out.
func (t *table) count(v *version, sign int) {
	fr := t.frameOf(v)
	if fr.buf != nil {
		t.buffered += sign
	}
	t.editBytes += sign * fr.editBytes()
}

// takeFrame hands over a version's frame.
func (t *table) takeFrame(v *version) frame {
	fr := t.frameOf(v)
	if v.content != 0 {
		t.contents.remove(v.content)
	}
	v.content, v.place = 0, place{}
	return fr
}

// push adds a newest version.
func (t *table) push(n uint32, epoch uint64, fr frame) {
	t.chunks.Extend(int(n/placesPerPage) + 1)
	head, next := t.newest(n), version{place: fr.place, epoch: epoch}
	if head.epoch != 0 {
		next.older = t.replaced.add(*head)
	}
	if fr.buf != nil || fr.edits != nil {
		next.content = t.contents.add(fr.content)
	}
	t.count(head, -1)
	*head = next
	t.count(head, 1)
}

// drop removes a replaced version and hands over its frame.
func (t *table) drop(p pin) frame {
	newer := t.newest(p.page)
	for t.replaced.at(newer.older).epoch != p.epoch {
		newer = t.replaced.at(newer.older)
	}
	number := newer.older
	v := t.replaced.at(number)
	newer.older = v.older
	defer t.replaced.remove(number)
	return t.takeFrame(v)
}

// evict records that a version in memory is now on disk, and hands over its old frame.
func (t *table) evict(p pin, to place) frame {
	v := t.at(p.page, p.epoch)
	if v == t.newest(p.page) {
		t.count(v, -1)
	}
	fr := t.takeFrame(v)
	v.place = to
	return fr
}

// A slab holds values under numbers from 1 on, which it uses again.
type slab[T any] struct {
	values flat.Array[T] // for every number that has ever been used
	free   []uint32
}

func (s *slab[T]) len() int { return s.values.Len() - len(s.free) }

// at is good until the next add.
func (s *slab[T]) at(number uint32) *T { return s.values.At(int(number - 1)) }

func (s *slab[T]) add(value T) (number uint32) {
	last := len(s.free) - 1
	if last < 0 {
		s.values.Append(value)
		return uint32(s.values.Len())
	}
	number, s.free = s.free[last], s.free[:last]
	*s.at(number) = value
	return number
}

func (s *slab[T]) remove(number uint32) {
	var zero T
	*s.at(number) = zero
	s.free = append(s.free, number)
}
