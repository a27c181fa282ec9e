package wire

import (
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
)

// Distances is a set of distances back from an entry. At the peak rate an operation names over a hundred
// of the last two thousand entries. So the set travels as a bitmap without its zero bytes, and both ends
// take a word at a time.
type Distances = bitmap.Sparse[uint64]

// DistancesOf takes ascending distances.
func DistancesOf(ascending ...uint64) (set Distances) {
	for _, distance := range ascending {
		set = set.AppendBits(distance, 1)
	}
	return set
}

// skipsWords takes the place of a word's mask, and is followed by a count of words that are zero.
const skipsWords = 0

// appendDistances writes each word as a mask of its bytes that are not zero, and then those bytes.
func appendDistances(b []byte, set Distances) []byte {
	b = codec.AppendInt(b, len(set))
	var next uint64
	for _, word := range set {
		if word.First != next {
			b = codec.AppendInt(append(b, skipsWords), (word.First-next)/64)
		}
		next = word.First + 64

		var packed uint64
		mask, count := nonzeroBytes(word.Bits), 0
		for left := mask; left != 0; left, count = left&(left-1), count+1 {
			packed |= word.Bits >> (8 * bits.TrailingZeros8(left) & 63) & 0xff << (8 * count & 63)
		}
		b = littleEndian.AppendUint64(append(b, mask), packed)
		b = b[:len(b)-8+count]
	}
	return b
}

// nonzeroBytes has bit n set if byte n of a word is not zero.
func nonzeroBytes(word uint64) byte {
	const lowBits, gather = 0x7f7f7f7f_7f7f7f7f, 0x00020408_10204081
	topBits := (word&lowBits + lowBits | word) &^ lowBits
	return byte(topBits * gather >> 56)
}

// readDistances reads at most so many distances, into the memory of spare.
func readDistances(r *codec.Reader, spare Distances, most int) Distances {
	words := r.Count(most, 2, "the number of words of near parents")
	set := slices.Grow(spare[:0], words)[:words]
	var next uint64
	for i := range set {
		mask := r.Byte()
		if mask == skipsWords {
			next += 64 * r.AtMost(MaxDistance/64, "the number of skipped words")
			mask = r.Byte()
		}
		var word uint64
		for _, b := range r.Take(bits.OnesCount8(mask)) {
			word |= uint64(b) << (8 * bits.TrailingZeros8(mask) & 63)
			mask &= mask - 1
		}
		most -= bits.OnesCount64(word)
		if word == 0 || most < 0 {
			r.Failf("a word of near parents is zero, or they are too many")
			return spare[:0]
		}
		set[i], next = bitmap.Word[uint64]{First: next, Bits: word}, next+64
	}
	if words > 0 && (set[0].Lowest() == 0 || set.Last() > MaxDistance) {
		r.Failf("a distance is zero, or too great")
		return spare[:0]
	}
	return set
}
