package oplog

import (
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
)

// A record's parents are a count, and then gaps. Going down from the record's own position, each gap says
// how many positions to skip before the next parent, as a varint of 4-bit digits. At peak about one recent
// operation in five is a parent, so most take one digit.

// A parentList is the encoding of some parents, with their stamp. Both come from one pass over them.
type parentList struct {
	count int
	stamp stamp
	gaps  []byte // has one digit in each byte until pack
	last  Pos    // the lowest parent so far, or else the child
}

// listParents makes l.parents the list of an operation on a chain, which is to be the log's next.
func (l *Log) listParents(chain Author, parents bitmap.Sparse[Pos]) {
	list := &l.parents
	*list = parentList{gaps: list.gaps[:0], last: l.len + 1}
	var spare tipEntry
	for _, word := range slices.Backward(parents) {
		stamps := l.stamps.of(word)
		if stamps == nil {
			stamps = &l.stamps.older
			for left := word.Bits; left != 0; left &= left - 1 {
				place := bits.TrailingZeros64(left)
				stamps[place] = stampOf(l.entryOn(chain, word.First+Pos(place), &spare))
			}
		}
		list.add(word, stamps)
	}
	list.pack()
}

// add takes the next word down, with the stamp of each of its parents.
func (list *parentList) add(word bitmap.Word[Pos], stamps *[64]stamp) {
	place := bits.Len64(word.Bits) - 1
	gap := list.last - (word.First + Pos(place)) - 1
	for ; gap >= 8; gap >>= 3 {
		list.gaps = append(list.gaps, byte(gap&7|8))
	}
	list.gaps = slices.Grow(append(list.gaps, byte(gap)), len(wordDigits{}))
	digits, all := spellWord((*wordDigits)(list.gaps[len(list.gaps):cap(list.gaps)]), word.Bits, stamps)
	list.gaps, list.stamp = list.gaps[:len(list.gaps)+digits], list.stamp.plus(all)
	list.count += bits.OnesCount64(word.Bits)
	list.last = word.First + Pos(bits.TrailingZeros64(word.Bits))
}

// wordDigits is room for the gaps within one word, which take fewer digits than the word has bits.
type wordDigits [64 + 1]byte

// spellWord writes the gaps between the parents in a word, and returns how many digits those take.
func spellWord(room *wordDigits, parents uint64, stamps *[64]stamp) (digits int, all stamp) {
	left := bits.Reverse64(parents)
	last := bitmap.LowestBit(left)
	all = stamps[63-last]
	for left &= left - 1; left != 0; left &= left - 1 {
		next := bitmap.LowestBit(left)
		gap := (next - last - 1) & 63
		*(*[2]byte)(room[digits&63:]) = shortGaps[gap]
		digits += (gap + 120) >> 6 // 1 below 8, and otherwise 2
		all = all.plus(stamps[63-next])
		last = next
	}
	return digits, all
}

// shortGaps has the gaps of one and two digits, since a branch on which it is cannot be predicted.
var shortGaps = func() (spelt [64][2]byte) {
	for gap := range byte(len(spelt)) {
		spelt[gap][0] = gap
		if gap >= 8 {
			spelt[gap] = [2]byte{gap&7 | 8, gap >> 3}
		}
	}
	return spelt
}()

// pack puts the digits two to a byte, eight at a time.
func (list *parentList) pack() {
	count := len(list.gaps)
	digits := le.AppendUint64(list.gaps, 0)
	for at := 0; at < count; at += 8 {
		eight := le.Uint64(digits[at : at+8 : at+8])
		eight = (eight | eight>>4) & 0x00ff00ff_00ff00ff
		eight = (eight | eight>>8) & 0x0000ffff_0000ffff
		le.PutUint32(digits[at/2:], uint32(eight|eight>>16))
	}
	list.gaps = digits[:(count+1)/2]
}

// sizeOfGaps says how many bytes at the start of b so many gaps take.
func sizeOfGaps(b []byte, count int) (size int, ok bool) {
	const continues = 0x88888888_88888888 // the bit that the last digit of a gap lacks
	for ; count > 16 && size+8 <= len(b); size += 8 {
		count -= bits.OnesCount64(continues &^ le.Uint64(b[size:]))
	}
	for ; count > 0 && size < len(b); size++ {
		count -= bits.OnesCount8(0x88 &^ b[size])
	}
	return size, count <= 0
}

// decodeParents fills parents from the start of b, and reports whether they make sense.
func decodeParents(parents []Pos, b []byte, p Pos) bool {
	// The processor cannot predict whether a digit is the last of its gap, so the loop has no such branch. It stores a parent after every
	// digit, and moves on only after a gap's last digit.
	var digits, shift uint
	below := int64(p) - 1 // less the digits that have been read of the present gap
	for i := len(parents) - 1; i >= 0; digits++ {
		if digits/2 >= uint(len(b)) || shift > 8*posBytes {
			return false
		}
		digit := uint(b[digits/2] >> (digits % 2 * 4))
		below -= int64(digit&7) << (shift & 63)
		if below < 1 {
			return false
		}
		parents[i] = Pos(below)
		more := digit >> 3 & 1
		shift = (shift + 3) & -more
		below -= int64(1 - more)
		i -= int(1 - more)
	}
	return true
}
