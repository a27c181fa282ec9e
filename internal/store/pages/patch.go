package pages

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// A patch says how a page differs from a base page, in the manner of VCDIFF (RFC 3284).
// It is a list of instructions that go through the page from its start. Each begins
// with a varint, 4 × length + kind. Whatever follows the last is as in the base.
const (
	keep    = iota // the bytes are as in the base
	literal        // the bytes follow
	move           // the bytes are elsewhere in the base, at the 16-bit offset that follows
	edit           // edits follow, for btree.Page.Apply. Only more of this kind come after them
	kinds
)

var errBadPatch = errors.New("a patch does not decode")

// applyPatch turns a base into the page that a patch describes, but for the instructions with edits, which it returns.
func applyPatch(dst *page, patch []byte) (edits []byte, _ error) {
	if len(patch) == 0 || patch[0]%kinds == edit {
		return patch, nil
	}
	base := *dst
	for rest := dst[:]; len(patch) > 0 && patch[0]%kinds != edit; {
		head, n := binary.Uvarint(patch)
		if n <= 0 || head/kinds > uint64(len(rest)) {
			return nil, errBadPatch
		}
		length := int(head / kinds)
		patch = patch[n:]
		switch kind := head % kinds; {
		case kind == keep:
		case kind == literal && length <= len(patch):
			copy(rest, patch[:length])
			patch = patch[length:]
		case kind == move && len(patch) >= 2 && int(binary.LittleEndian.Uint16(patch))+length <= Size:
			copy(rest[:length], base[binary.LittleEndian.Uint16(patch):])
			patch = patch[2:]
		default:
			return nil, errBadPatch
		}
		rest = rest[length:]
	}
	return patch, nil
}

// applyEdits carries out the instructions that applyPatch has left, once their checksum has been found right.
func applyEdits(dst *page, instructions []byte) (err error) {
	for len(instructions) > 0 && err == nil {
		head, n := binary.Uvarint(instructions)
		end := n + int(head/kinds)
		err, instructions = dst.Apply(instructions[n:end]), instructions[end:]
	}
	return err
}

func appendEdits(patch, edits []byte) []byte {
	return append(binary.AppendUvarint(patch, uint64(len(edits)*kinds+edit)), edits...)
}

const (
	// shortestKeep and shortestMove are the shortest matches that make a patch shorter.
	shortestKeep = 4
	shortestMove = 8
	// cellPointer is how far an insert or a delete shifts a SQLite page's array of cell pointers.
	cellPointer = 2
	// searchAfter is how many literal bytes make it worth indexing the base. Most updates have fewer.
	searchAfter = 24
	// indexStride is the distance between the indexed places of the base.
	indexStride = 4
	indexBits   = 11
)

// A differ makes patches. It knows nothing of SQLite's format but cellPointer, and
// that is only a guess at where to look first.
type differ struct {
	base, page *page
	patch      []byte
	index      [1 << indexBits]uint16 // offsets in the base, by a hash of the bytes there
	indexed    bool
}

// appendPatch appends a patch from base to page, unless that would have more than most bytes.
func (d *differ) appendPatch(b []byte, base, page *page, most int) (_ []byte, fits bool) {
	d.base, d.page, d.patch, d.indexed = base, page, b, false
	most += len(b)
	// The bytes from done to at are literals that have yet to be appended.
	done, literals, shift := 0, 0, 0
	for at := 0; at < Size; {
		if len(d.patch)+at-done > most {
			return b, false
		}
		from, length := d.match(at, shift, literals >= searchAfter)
		if length == 0 {
			at++
			literals++
			continue
		}
		for at > done && from > 0 && page[at-1] == base[from-1] {
			at, from, length = at-1, from-1, length+1
		}
		d.appendLiteral(page[done:at])
		d.appendMatch(at, from, length)
		if from != at {
			shift = from - at
		}
		at += length
		done = at
	}
	d.appendLiteral(page[done:])
	if len(d.patch) > most {
		return b, false
	}
	return d.patch, true
}

// match finds bytes in the base that equal those of the page from at on. The length is 0
// if there are too few. Shift is the distance of the last move, which often goes on.
func (d *differ) match(at, shift int, search bool) (from, length int) {
	if at > Size-shortestMove {
		length = matchLength(d.base[at:], d.page[at:])
		if at+length == Size {
			return at, length
		}
		return 0, 0
	}
	word := wordAt(d.page, at)
	if uint32(word) == uint32(wordAt(d.base, at)) { // that is shortestKeep bytes
		return at, matchLength(d.base[at:], d.page[at:])
	}
	switch {
	case d.baseHas(word, at+shift):
		from = at + shift
	case d.baseHas(word, at+shift-cellPointer):
		from = at + shift - cellPointer
	case d.baseHas(word, at+shift+cellPointer):
		from = at + shift + cellPointer
	case !search:
		return 0, 0
	default:
		from = d.search(word)
		if wordAt(d.base, from) != word {
			return 0, 0
		}
	}
	return from, matchLength(d.base[from:], d.page[at:])
}

func (d *differ) baseHas(word uint64, at int) bool {
	return uint(at) <= Size-shortestMove && wordAt(d.base, at) == word
}

// search returns a place in the base that may hold word. What is left in the index from
// earlier bases is harmless, as the caller checks.
func (d *differ) search(word uint64) int {
	if !d.indexed {
		d.indexed = true
		for at := 0; at <= Size-shortestMove; at += indexStride {
			d.index[hashOf(wordAt(d.base, at))] = uint16(at)
		}
	}
	return int(d.index[hashOf(word)])
}

func (d *differ) appendLiteral(b []byte) {
	if len(b) > 0 {
		d.patch = append(binary.AppendUvarint(d.patch, uint64(len(b)*kinds+literal)), b...)
	}
}

func (d *differ) appendMatch(at, from, length int) {
	switch {
	case from != at:
		d.patch = binary.AppendUvarint(d.patch, uint64(length*kinds+move))
		d.patch = binary.LittleEndian.AppendUint16(d.patch, uint16(from))
	case at+length < Size:
		d.patch = binary.AppendUvarint(d.patch, uint64(length*kinds+keep))
	}
}

func wordAt(p *page, at int) uint64 { return binary.LittleEndian.Uint64(p[at:]) }

// hashOf is Fibonacci hashing.
func hashOf(word uint64) uint64 { return word * 0x9e3779b97f4a7c15 >> (64 - indexBits) }

// matchLength is the length of the prefix that a and b share.
func matchLength(a, b []byte) (n int) {
	const block, word = 64, 8
	end := min(len(a), len(b))
	for n+block <= end && [block]byte(a[n:]) == [block]byte(b[n:]) {
		n += block
	}
	for ; n+word <= end; n += word {
		if difference := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); difference != 0 {
			return n + bits.TrailingZeros64(difference)/8
		}
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}
