package message

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// At peak an operation names hundreds of the last two thousand entries, thickly in
// the middle and thinly at both ends. The gaps between them are Rice-coded in small
// groups, each to suit itself. A parent then takes about 0.4 bytes, and its id would take 32.

const (
	largestShift = 11
	groupGaps    = 16
)

// shiftFor suits the gaps between some distances.
func shiftFor(distances []uint32) uint {
	gaps := uint32(len(distances) - 1)
	slack := distances[gaps] - distances[0] - gaps
	return uint(min(max(bits.Len32(slack/gaps)-1, 0), largestShift))
}

// group is the distances around the gaps from the ith on.
func group(distances []uint32, i int) []uint32 {
	return distances[i:min(i+groupGaps+1, len(distances))]
}

// appendDistances writes the count, the first distance, the least shift of any group, and
// then the length of a bit string, low bits first. A group there starts with its shift k,
// less the least, in unary (zeros, then a one). Each of its gaps follows, less one:
// the part above its low k bits in unary, then those bits.
func appendDistances(b []byte, distances []uint32) []byte {
	n := len(distances)
	if b = codec.AppendInt(b, n); n == 0 {
		return b
	}
	if b = codec.AppendInt(b, distances[0]); n == 1 {
		return b
	}
	least := uint(largestShift)
	for i := 0; i < n-1; i += groupGaps {
		least = min(least, shiftFor(group(distances, i)))
	}
	b = append(b, byte(least))
	from := len(b)
	var w bitWriter
	for i := 0; i < n-1; i += groupGaps {
		g := group(distances, i)
		shift := shiftFor(g)
		b, w = w.put(b, shift-least, 0, 0)
		for j := 1; j < len(g); j++ {
			gap := uint(g[j] - g[j-1] - 1)
			b, w = w.put(b, gap>>(shift&63), uint64(gap&(1<<(shift&63)-1)), shift)
		}
	}
	b = le.AppendUint64(b, w.window)[:len(b)+int(w.held+7)/8]
	var length [binary.MaxVarintLen32]byte
	return slices.Insert(b, from, codec.AppendInt(length[:0], len(b)-from)...)
}

// A bitWriter holds the bits that have yet to be appended.
type bitWriter struct {
	window uint64
	held   uint
}

// put writes high in unary, and then the width bits of low.
func (w bitWriter) put(b []byte, high uint, low uint64, width uint) ([]byte, bitWriter) {
	for w.held += high; w.held >= 32; w = (bitWriter{w.window >> 32, w.held - 32}) {
		b = le.AppendUint32(b, uint32(w.window))
	}
	return b, bitWriter{w.window | (low<<1|1)<<(w.held&63), w.held + 1 + width}
}

func readDistances(spare []uint32, r *codec.Reader) []uint32 {
	n := int(r.AtMost(limit.Parents, "the number of parents"))
	if n == 0 {
		return spare[:0]
	}
	first := r.AtMost(limit.ReferenceDepth, "a parent's distance")
	var least uint
	var code []byte
	if n > 1 {
		least = uint(r.AtMost(largestShift, "a shift"))
		code = r.Bytes(limit.ReferenceDepth, "the length of the distances")
	}
	if first != 0 && n-1 <= 8*len(code) {
		distances := slices.Grow(spare[:0], n)[:n]
		if distances[0] = uint32(first); readGaps(distances, code, least) {
			return distances
		}
	}
	r.Failf("bad distances")
	return nil
}

// readGaps fills in all distances but the first.
func readGaps(distances []uint32, code []byte, least uint) (ok bool) {
	var window uint64 // the next `held` bits of code
	var held, high, shift uint
	distance := uint(distances[0])
	for i, left := 1, 0; i < len(distances); { // left counts the group's gaps
		if held < 32 && len(code) >= 4 {
			window, held, code = window|uint64(le.Uint32(code))<<held, held+32, code[4:]
		}
		for ; held < 32 && len(code) > 0; held, code = held+8, code[1:] {
			window |= uint64(code[0]) << held
		}
		zeros := min(uint(bits.TrailingZeros64(window)), held)
		high, window, held = high+zeros, window>>(zeros&63), held-zeros
		if held <= shift {
			if len(code) == 0 {
				return false
			}
			continue
		}
		low := uint(window>>1) & (1<<(shift&63) - 1)
		window, held = window>>((1+shift)&63), held-1-shift
		if left == 0 {
			if left, shift = groupGaps, least+high; shift > largestShift {
				return false
			}
		} else {
			if distance += high<<(shift&63) + low + 1; distance > limit.ReferenceDepth {
				return false
			}
			distances[i], i = uint32(distance), i+1
			if left--; left == 0 {
				shift = 0 // the next group's shift has no low bits
			}
		}
		high = 0
	}
	return true
}
