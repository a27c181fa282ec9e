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

		mask := nonzeroBytes(word.Bits)
		low, high := &spreads[mask%16], &spreads[mask/16]
		packed := low.pack(word.Bits) | high.pack(word.Bits>>32)<<(8*low.count&63)
		b = littleEndian.AppendUint64(append(b, mask), packed)
		b = b[:len(b)-8+low.count+high.count]
	}
	return b
}

// A spread moves the bytes that half of a mask names between their places in half a word and their packed
// places. A loop over the bytes would end at a branch that the processor cannot predict.
type spread struct {
	moved [4]uint32 // the bytes of the half word that lie 0, 1, 2 and 3 places above their packed places
	count int
}

var spreads = func() (all [16]spread) {
	for mask := range all {
		for place := range 4 {
			if s := &all[mask]; mask>>place&1 != 0 {
				s.moved[place-s.count] |= 0xff << (8 * place)
				s.count++
			}
		}
	}
	return all
}()

func (s *spread) pack(word uint64) uint64 {
	x := uint32(word)
	return uint64(x&s.moved[0] | x&s.moved[1]>>8 | x&s.moved[2]>>16 | x&s.moved[3]>>24)
}

func (s *spread) unpack(packed uint64) uint64 {
	x := uint32(packed)
	return uint64(x&s.moved[0] | x<<8&s.moved[1] | x<<16&s.moved[2] | x<<24&s.moved[3])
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
		low, high := &spreads[mask%16], &spreads[mask/16]
		packed := r.LittleEndian(low.count + high.count)
		word := low.unpack(packed) | high.unpack(packed>>(8*low.count&63))<<32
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
