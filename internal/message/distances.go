package message

import (
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/limit"
	"tidewatch.example/tidewatch/internal/wire"
)

// At peak an operation names about a hundred of the last few hundred entries.
// Rice-coding the gaps between them takes about half a byte each, where a
// varint would take one and the id 32.

const largestShift = 11

// appendDistances writes the count, the first distance, and then a shift k and
// the length of a bit string, low bits first. It holds each later gap less
// one: the part above its low k bits in unary (zeros, then a one), then those bits.
func appendDistances(b []byte, distances []uint32) []byte {
	n := len(distances)
	if b = wire.AppendInt(b, n); n == 0 {
		return b
	}
	if b = wire.AppendInt(b, distances[0]); n == 1 {
		return b
	}
	slack := int(distances[n-1]-distances[0]) - (n - 1)
	shift := min(max(bits.Len(uint(slack/(n-1)))-1, 0), largestShift)
	length := 0
	for i := 1; i < n; i++ {
		length += int(distances[i]-distances[i-1]-1)>>shift + 1 + shift
	}
	b = wire.AppendInt(append(b, byte(shift)), (length+7)/8)
	at := 8 * len(b)
	b = append(b, make([]byte, (length+7)/8)...)
	for i := 1; i < n; i++ {
		gap := int(distances[i] - distances[i-1] - 1)
		at += gap >> shift
		for code, j := (gap&(1<<shift-1)<<1|1)<<(at%8), at/8; code != 0; code, j = code>>8, j+1 {
			b[j] |= byte(code)
		}
		at += 1 + shift
	}
	return b
}

func readDistances(spare []uint32, r *wire.Reader) []uint32 {
	n := int(r.AtMost(limit.Parents, "the number of parents"))
	if n == 0 {
		return spare[:0]
	}
	distance := int(r.AtMost(limit.ReferenceDepth, "a parent's distance"))
	var shift int
	var code []byte
	if n > 1 {
		shift = int(r.AtMost(largestShift, "a shift"))
		code = r.Bytes(limit.ReferenceDepth, "the length of the distances")
	}
	if distance == 0 || n-1 > 8*len(code) {
		r.Failf("bad distances")
		return nil
	}
	distances := append(slices.Grow(spare[:0], n), uint32(distance))
	var window uint64 // the next `held` bits of code
	held := 0
	for high := 0; len(distances) < n; {
		for ; held <= 56 && len(code) > 0; held, code = held+8, code[1:] {
			window |= uint64(code[0]) << held
		}
		zeros := min(bits.TrailingZeros64(window), held)
		high, window, held = high+zeros, window>>zeros, held-zeros
		if held <= shift {
			if len(code) == 0 {
				break
			}
			continue
		}
		distance += high<<shift + int(window>>1)&(1<<shift-1) + 1
		distances = append(distances, uint32(distance))
		high, window, held = 0, window>>(1+shift), held-1-shift
	}
	if len(distances) < n || distance > limit.ReferenceDepth {
		r.Failf("bad distances")
		return nil
	}
	return distances
}
