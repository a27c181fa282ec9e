package wire

import (
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
)

// Distances is a set of distances back from an entry. At the peak rate an operation names over a hundred
// of the last two thousand entries. So the set travels as a bitmap without its zero nibbles, and both ends
// take a word at a time.
type Distances = bitmap.Sparse[uint64]

// DistancesOf takes ascending distances.
func DistancesOf(ascending ...uint64) (set Distances) {
	for _, distance := range ascending {
		set = set.AppendBits(distance, 1)
	}
	return set
}

// A word has four quarters of four nibbles. Its code is a mask of its quarters that are not zero, a mask for
// each of those, and their nibbles that are not zero. A first mask of zero is followed by a count of words to skip.

// mostWordBytes bounds a word's code, with the skip before it.
const mostWordBytes = 16

func appendDistances(b []byte, set Distances) []byte {
	b = slices.Grow(codec.AppendInt(b, len(set)), mostWordBytes*len(set)+8)
	code := nibbles{bytes: b[len(b):cap(b)]}
	var next uint64
	for _, word := range set {
		if word.First != next {
			code.put(0, 1)
			code.putCount((word.First - next) / 64)
		}
		next = word.First + 64

		x := word.Bits
		masks := maskOf(x) | maskOf(x>>16)<<4 | maskOf(x>>32)<<8 | maskOf(x>>48)<<12
		quarters := &spreads[maskOf(masks)]
		code.put(maskOf(masks)|quarters.pack(masks)<<4, 1+quarters.count)
		for range 2 {
			low, high := &spreads[masks%16], &spreads[masks>>4%16]
			code.put(low.pack(x)|high.pack(x>>16)<<(4*low.count%64), low.count+high.count)
			x, masks = x>>32, masks>>8
		}
	}
	return b[:len(b)+code.usedBytes()]
}

// readDistances reads at most so many distances, into the memory of spare.
func readDistances(r *codec.Reader, spare Distances, most int) Distances {
	words := r.Count(most, 1, "the number of words of near parents")
	set := slices.Grow(spare[:0], words)[:words]
	ahead := *r
	code := nibbles{bytes: ahead.Take(r.Len())}
	var next uint64
	for i := range set {
		head := code.peek()
		if head%16 == 0 {
			code.used++
			next += 64 * code.takeCount()
			head = code.peek()
		}
		quarters := &spreads[head%16]
		masks := quarters.unpack(head >> 4)
		code.used += 1 + quarters.count
		var word uint64
		for range 2 {
			low, high, packed := &spreads[masks%16], &spreads[masks>>4%16], code.peek()
			word = word>>32 | low.unpack(packed)<<32 | high.unpack(packed>>(4*low.count%64))<<48
			code.used, masks = code.used+low.count+high.count, masks>>8
		}
		most -= bits.OnesCount64(word)
		if word == 0 || most < 0 {
			r.Failf("a word of near parents is zero, or they are too many")
			return spare[:0]
		}
		set[i], next = bitmap.Word[uint64]{First: next, Bits: word}, next+64
	}
	r.Take(code.usedBytes())
	if r.Err() != nil || words > 0 && (set[0].Lowest() == 0 || set.Last() > MaxDistance) {
		r.Failf("a distance is zero, or too great")
		return spare[:0]
	}
	return set
}
