package btree

import (
	"bytes"
	"encoding/binary"
	"math"

	"tidewatch.example/tidewatch/internal/core/flat"
)

// A guide is what a descent needs of an interior page, in about a fifth of its bytes. The interior pages of a table
// WITHOUT ROWID hold whole rows, so a large database has too many of them to cache.
//
//	guide = {shared  length  so many bytes  child}  last child
//
// Each entry has the start of a cell's sort key, less the bytes that it shares with the entry before.
type guide []byte

const (
	entryHeadBytes = 2
	// mostNewBytes is the most that an entry adds to the bytes that it shares. The first entry may have more.
	mostNewBytes = 24
)

// appendSortKey appends bytes that order a key. Where two sort keys first differ, the lesser byte is the lesser key's. If one sort key
// is a prefix of the other, the order is unknown. The key's record may be only the part that is on its page.
func appendSortKey(b []byte, k *key) []byte {
	const signBit = 1 << 63
	if k.fields == 0 {
		return binary.BigEndian.AppendUint64(b, uint64(k.rowID)^signBit)
	}
	header, at := lengthAt(k.record, 0)
	for i, from := 0, int(header); i < k.fields && from <= len(k.record); i++ {
		var serial uint64
		serial, at = lengthAt(k.record, at)
		to := from + fieldBytes(serial)
		if to > len(k.record) {
			break
		}
		field, class := k.record[from:to], classOf(serial)
		b, from = append(b, byte(class)), to
		switch class {
		case classNumber:
			x := nearestReal(serial, field)
			bits := math.Float64bits(x) | signBit
			if x < 0 {
				bits = ^bits
			}
			b = binary.BigEndian.AppendUint64(b, bits)
			if mayBeRounded := math.Abs(x) >= 1<<53; mayBeRounded {
				return b
			}
		case classText, classBlob: // A zero byte ends the field, so one inside it is followed by a byte above every class.
			for zero := bytes.IndexByte(field, 0); zero >= 0; zero = bytes.IndexByte(field, 0) {
				b, field = append(append(b, field[:zero]...), 0, math.MaxUint8), field[zero+1:]
			}
			b = append(append(b, field...), 0)
		}
	}
	return b
}

func nearestReal(serial uint64, field []byte) float64 {
	if serial == serialReal {
		return readReal(field)
	}
	return float64(readInt(serial, field))
}

func sharedBytes(a, b []byte) (n int) {
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

// find gives the child under which a sort key belongs, and its number among the page's children.
// The child is 0 if only the page itself can tell.
func (g guide) find(sortKey []byte) (child uint32, i int) {
	matched := 0 // The key is greater than the entry before, and first differs from it here.
	for ; len(g) > pageNumberBytes; i++ {
		shared, end := int(g[0]), entryHeadBytes+int(g[1])
		if shared <= matched {
			rest, added := sortKey[shared:], g[entryHeadBytes:end]
			n := sharedBytes(rest, added)
			if n == len(rest) || n == len(added) {
				return 0, 0
			}
			if rest[n] < added[n] {
				return binary.BigEndian.Uint32(g[end:]), i
			}
			matched = shared + n
		}
		g = g[end+pageNumberBytes:]
	}
	return binary.BigEndian.Uint32(g), i
}

// A guideCache has the guides of the pages that an Editor has passed. When it is full, it drops the oldest.
type guideCache struct {
	// bytes has the guides end to end, each after its page's number and its own length. Some have been removed.
	bytes   flat.Array[byte]
	removed int               // how many of the bytes those take
	byPage  map[uint32]extent // in bytes

	draft, sortKey, previous []byte // scratch space
}

type extent struct{ from, to uint32 }

const guideHeadBytes = pageNumberBytes + 4

// get returns a page's guide, or nil. It is good until the next add.
func (c *guideCache) get(number uint32) guide {
	if at, found := c.byPage[number]; found {
		return c.bytes.Items()[at.from+guideHeadBytes : at.to]
	}
	return nil
}

// add makes the guide of a page that has none, in a tree with so many key fields.
func (c *guideCache) add(number uint32, p *Page, fields, mostBytes int) {
	const leastRemoved = 16 << 10
	switch {
	case c.byPage == nil:
		c.byPage = map[uint32]extent{}
	case c.bytes.Len() > mostBytes || c.removed > leastRemoved+c.bytes.Len()/16:
		c.compact(mostBytes * 7 / 8)
	}
	g, from := c.draftOf(p, fields), c.bytes.Len()
	c.bytes.Extend(from + guideHeadBytes + len(g))
	stored := c.bytes.Items()[from:]
	binary.BigEndian.PutUint32(stored, number)
	binary.BigEndian.PutUint32(stored[pageNumberBytes:], uint32(len(g)))
	copy(stored[guideHeadBytes:], g)
	c.byPage[number] = extent{uint32(from), uint32(c.bytes.Len())}
}

func (c *guideCache) draftOf(p *Page, fields int) guide {
	g, previous, most := c.draft[:0], c.previous[:0], math.MaxUint8
	for i := range p.count() {
		cell := p[p.offset(i):]
		rowID, record, _, _ := parseCell(p[0], cell)
		next := appendSortKey(c.sortKey[:0], &key{fields, record, rowID})
		shared := sharedBytes(previous, next)
		next = next[:min(len(next), shared+most, math.MaxUint8)]
		g = append(append(g, byte(shared), byte(len(next)-shared)), next[shared:]...)
		g = append(g, cell[:pageNumberBytes]...)
		c.sortKey, previous, most = previous, next, mostNewBytes
	}
	c.draft, c.previous = binary.BigEndian.AppendUint32(g, p.long(lastChildAt)), previous
	return c.draft
}

func (c *guideCache) remove(number uint32) {
	at := c.byPage[number]
	c.removed += int(at.to - at.from)
	delete(c.byPage, number)
}

// compact closes the gaps, and drops the oldest guides until at most so many bytes are left.
func (c *guideCache) compact(mostBytes int) {
	all, kept := c.bytes.Items(), extent{}
	for at := (extent{}); int(at.to) < len(all); {
		number, length := binary.BigEndian.Uint32(all[at.to:]), binary.BigEndian.Uint32(all[at.to+pageNumberBytes:])
		switch at = (extent{at.to, at.to + guideHeadBytes + length}); {
		case c.byPage[number] != at:
		case len(all)-c.removed > mostBytes:
			c.remove(number)
		default:
			kept = extent{kept.to, kept.to + uint32(copy(all[kept.to:], all[at.from:at.to]))}
			c.byPage[number] = kept
		}
	}
	c.bytes.Truncate(int(kept.to))
	c.removed = 0
}
