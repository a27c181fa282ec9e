package btree

import (
	"cmp"
	"encoding/binary"
)

// PageSize is the size of a page in bytes. None of them is reserved.
const PageSize = 4096

// A Page of a tree has a header, the offsets of its cells in order, a gap, and then the cells in any order.
// SQLite may leave holes among the cells.
//
//	cell of an index's leaf          = length  record
//	cell of an index's interior page = child  length  record
//	cell of a table's leaf           = length  rowid  record
//	cell of a table's interior page  = child  rowid
//
// An index has entries in its interior pages too. A table WITHOUT ROWID is stored as an index.
type Page [PageSize]byte

// The kinds of page, which are their first bytes.
const (
	indexInterior = 2
	tableInterior = 5
	leafBit       = 8
	indexLeaf     = indexInterior | leafBit
	tableLeaf     = tableInterior | leafBit
)

// The offsets in a page's header.
const (
	firstHoleAt      = 1
	countAt          = 3
	contentAt        = 5 // where the cells begin
	fragmentsAt      = 7 // the bytes in holes that are too small to be listed
	lastChildAt      = 8
	leafHeaderBytes  = 8
	offsetBytes      = 2
	pageNumberBytes  = 4
	shortestCell     = 4
	mostLocalInIndex = (PageSize-12)*64/255 - 23 // a longer record goes on in overflow pages
	mostLocalInTable = PageSize - 35
	leastLocal       = (PageSize-12)*32/255 - 23 // of a record that overflows
)

// IsInterior reports whether a page looks like one that has children.
func (p *Page) IsInterior() bool { return p[0] == indexInterior || p[0] == tableInterior }

func (p *Page) short(at int) int         { return int(binary.BigEndian.Uint16(p[at:])) }
func (p *Page) setShort(at, v int)       { binary.BigEndian.PutUint16(p[at:], uint16(v)) }
func (p *Page) long(at int) uint32       { return binary.BigEndian.Uint32(p[at:]) }
func (p *Page) setLong(at int, v uint32) { binary.BigEndian.PutUint32(p[at:], v) }

func (p *Page) count() int { return p.short(countAt) }

// offsetAt is where the offset of cell i is.
func (p *Page) offsetAt(i int) int {
	if p[0]&leafBit == 0 {
		return leafHeaderBytes + pageNumberBytes + offsetBytes*i
	}
	return leafHeaderBytes + offsetBytes*i
}

func (p *Page) offset(i int) int { return p.short(p.offsetAt(i)) }

func (p *Page) gap() int { return p.short(contentAt) - p.offsetAt(p.count()) }

// child is the page with the entries before cell i, or after the last cell if i is their count.
func (p *Page) child(i int) uint32 {
	if i == p.count() {
		return p.long(lastChildAt)
	}
	return p.long(p.offset(i))
}

// parseCell reads the cell that b begins with. The record is only the part that is on the page.
func parseCell(kind byte, b []byte) (rowID int64, record []byte, size int, overflows bool) {
	if kind&leafBit == 0 {
		size = pageNumberBytes
	}
	first, width := readVarint(b[size:])
	size += width
	local, most := int(first), mostLocalInIndex
	switch kind {
	case tableInterior:
		return int64(first), nil, size, false
	case tableLeaf:
		second, width := readVarint(b[size:])
		rowID, size, most = int64(second), size+width, mostLocalInTable
	}
	if local <= most {
		return rowID, b[size : size+local], max(size+local, shortestCell), false
	}
	local = leastLocal + (local-leastLocal)%(PageSize-pageNumberBytes)
	if local > most {
		local = leastLocal
	}
	return rowID, b[size : size+local], size + local + pageNumberBytes, true
}

func (p *Page) cell(i int) []byte {
	b := p[p.offset(i):]
	_, _, size, _ := parseCell(p[0], b)
	return b[:size]
}

// A key is what a tree is searched for: the first fields of a record or, if there are none, a rowid.
type key struct {
	fields int
	record []byte
	rowID  int64
}

// removalBit marks an edit that removes an entry. Its cell has only the fields of the key.
//
//	edit = one byte with this bit and the number of fields in the tree's key  cell of a leaf
const removalBit = 0x80

// keyOf reads the key of the edit that some bytes begin with, and the size of its cell.
func keyOf(edit []byte) (_ key, size int) {
	kind, fields := byte(indexLeaf), int(edit[0]&^removalBit)
	if fields == 0 {
		kind = tableLeaf
	}
	rowID, record, size, _ := parseCell(kind, edit[1:])
	return key{fields, record, rowID}, size
}

const noGuess = -1

// search finds the first cell that does not precede a key. The order is 0 if that cell has the key, and may be undecided.
// It first looks at the cell that is guessed and at its neighbour, unless the guess is noGuess.
func (p *Page) search(k *key, guess int) (i, order int) {
	low, high, offsets := 0, p.count(), p.offsetAt(0)
	childBytes := offsets - leafHeaderBytes // in a cell as in the header
	for probes := 0; low < high; probes++ {
		middle := int(uint(low+high) / 2)
		if guess != noGuess && probes < 2 {
			middle = min(max(guess, low), high-1)
		}
		at := p.short(offsets + offsetBytes*middle)
		if k.fields == 0 {
			rowID, _, _, _ := parseCell(p[0], p[at:])
			order = cmp.Compare(rowID, k.rowID)
		} else {
			length, from := lengthAt(p[:], at+childBytes)
			if length > mostLocalInIndex {
				length = leastLocal
			}
			order = compareRecords(p[from:from+int(length)], k.record, k.fields)
		}
		switch order {
		case -1:
			low = middle + 1
		case 1:
			high = middle
		default:
			return middle, order
		}
	}
	return low, 1
}

// A finger remembers the searches of one page. Once two have ended side by side, the keys are taken to come in order.
type finger struct {
	last      int
	isInOrder bool
}

func (f *finger) search(p *Page, k *key) (i, order int) {
	guess := noGuess
	if f.isInOrder {
		guess = f.last
	}
	i, order = p.search(k, guess)
	f.last, f.isInOrder = i, i == f.last || i == f.last+1
	return i, order
}

// fill makes a page of the same kind that has just these cells, which must fit and lie elsewhere.
func (p *Page) fill(cells [][]byte) {
	content := PageSize
	for i, cell := range cells {
		content -= len(cell)
		copy(p[content:], cell)
		p.setShort(p.offsetAt(i), content)
	}
	p.setExtent(len(cells), content)
}

// setExtent finishes a page whose cells have no holes among them.
func (p *Page) setExtent(count, content int) {
	p.setShort(firstHoleAt, 0)
	p.setShort(countAt, count)
	p.setShort(contentAt, content)
	p[fragmentsAt] = 0
	clear(p[p.offsetAt(count):content])
}

// compact closes the holes, so that all free bytes are in the gap.
func (p *Page) compact() {
	if p.short(firstHoleAt) == 0 && p[fragmentsAt] == 0 {
		return
	}
	old, content := *p, PageSize
	for i := range old.count() {
		cell := old.cell(i)
		content -= len(cell)
		copy(p[content:], cell)
		p.setShort(p.offsetAt(i), content)
	}
	p.setExtent(old.count(), content)
}

// remove takes out cell i, and leaves no hole.
func (p *Page) remove(i int) {
	p.compact()
	at, size, content, count := p.offset(i), len(p.cell(i)), p.short(contentAt), p.count()-1
	copy(p[content+size:], p[content:at])
	copy(p[p.offsetAt(i):], p[p.offsetAt(i+1):p.offsetAt(count+1)])
	for offsets := p[p.offsetAt(0):p.offsetAt(count)]; len(offsets) >= offsetBytes; offsets = offsets[offsetBytes:] {
		offset := int(binary.BigEndian.Uint16(offsets))
		if offset < at {
			offset += size
		}
		binary.BigEndian.PutUint16(offsets, uint16(offset))
	}
	p.setShort(countAt, count)
	p.setShort(contentAt, content+size)
}

// put makes a cell number i, and reports whether there was room. A cell that it replaces is gone either way.
func (p *Page) put(i int, cell []byte, replaces bool) bool {
	if replaces {
		if old := p.cell(i); len(old) == len(cell) {
			copy(old, cell)
			return true
		}
		p.remove(i)
	}
	p.compact()
	if p.gap() < len(cell)+offsetBytes {
		return false
	}
	content := p.short(contentAt) - len(cell)
	copy(p[content:], cell)
	copy(p[p.offsetAt(i+1):], p[p.offsetAt(i):p.offsetAt(p.count())])
	p.setShort(p.offsetAt(i), content)
	p.setShort(countAt, p.count()+1)
	p.setShort(contentAt, content)
	return true
}

// Slack is a leaf's. It reports false if edits of the page may not be deferred: it is no leaf,
// or has a record that overflows. It takes any bytes, since a page may be of no tree at all.
func (p *Page) Slack() (_ Slack, takesEdits bool) {
	isLeaf := p[0] == indexLeaf || p[0] == tableLeaf
	if !isLeaf || p.gap() < 0 || p.short(contentAt) > PageSize {
		return Slack{}, false
	}
	for i := range p.count() {
		at := min(p.offset(i), PageSize-2)
		if p[at] >= 0x80 && (p[at+1] >= 0x80 || int(p[at]&0x7f)<<7|int(p[at+1]) > mostLocalInIndex) {
			return Slack{}, false
		}
	}
	room := p.gap() + int(p[fragmentsAt])
	// A hole begins with the offset of the next, which is greater, and then has its own size.
	for last, at := 0, p.short(firstHoleAt); last < at && at <= PageSize-2*offsetBytes; last, at = at, p.short(at) {
		room += p.short(at + offsetBytes)
	}
	return Slack{int32(room), int32(max(p.count()-1, 0))}, true
}

// Apply makes edits that were deferred, which lie end to end.
func (p *Page) Apply(edits []byte) error {
	var f finger
	for len(edits) > 0 {
		k, size := keyOf(edits)
		i, order := f.search(p, &k)
		isRemoval := edits[0]&removalBit != 0
		if order == undecided || !isRemoval && !p.put(i, edits[1:1+size], order == 0) {
			return ErrMalformed
		}
		if isRemoval && order == 0 {
			p.remove(i)
		}
		edits = edits[1+size:]
	}
	return nil
}
