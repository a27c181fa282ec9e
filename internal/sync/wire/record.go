package wire

import (
	"math"
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Record is an operation in short form. It belongs to an entry, which gives its seq.
type Record struct {
	// Author and Partition are set only if the seq is 1. Otherwise they are prev's.
	Author    op.Key
	Partition string

	// If the seq is above 1, prev is the entry at PrevDistance, or else the operation with
	// PrevID. With neither, it has the entry's name with one less as its seq.
	PrevDistance uint32
	PrevID       *op.ID

	Depth uint32
	Far   []Name   // the parents that are not on the list, prev apart
	Near  []uint32 // the distances back to those that are, ascending
	Rest  []byte
}

// Append appends the record of an entry with that seq.
func (m *Record) Append(b []byte, seq uint32) []byte {
	switch {
	case seq == 1:
		b = codec.AppendBytes(append(b, m.Author[:]...), m.Partition)
	case m.PrevDistance != 0:
		b = codec.AppendInt(b, m.PrevDistance+1)
	case m.PrevID != nil:
		b = append(append(b, 1), m.PrevID[:]...)
	default:
		b = append(b, 0)
	}
	b = codec.AppendInt(b, m.Depth)
	b = appendNames(b, m.Far)
	b = appendDistances(b, m.Near)
	return append(b, m.Rest...)
}

// Decode reads the record of an entry with that seq. It reuses the memory of Far and Near,
// and Rest is part of b.
func (m *Record) Decode(b []byte, seq uint32) error {
	r := codec.NewReader(b)
	*m = Record{Far: m.Far, Near: m.Near}
	most := limit.Parents
	if seq == 1 {
		r.Fill(m.Author[:])
		m.Partition = string(r.Bytes(limit.NameBytes, "a partition's name"))
	} else {
		m.readPrev(&r)
		most--
	}
	m.Depth = uint32(r.AtMost(math.MaxUint32, "a depth"))
	m.Far = readNames(&r, m.Far, most)
	m.Near = readDistances(&r, m.Near, most-len(m.Far))
	m.Rest = r.Take(r.Len())
	return r.Err()
}

func (m *Record) readPrev(r *codec.Reader) {
	switch code := r.AtMost(MaxDistance+1, "the distance to prev"); {
	case code == 1:
		m.PrevID = new(op.ID)
		r.Fill(m.PrevID[:])
	case code > 1:
		m.PrevDistance = uint32(code - 1)
	}
}

// tooManyZeros begin only the code of a gap that is greater than MaxDistance.
const tooManyZeros = 16

// appendDistances writes the gaps between the distances in Elias's gamma code. At the peak rate
// an operation names hundreds of the last two thousand entries, and each takes about half a byte.
func appendDistances(b []byte, distances []uint32) []byte {
	var padded paddedCode
	used := padded.write(distances)
	return codec.AppendBytes(codec.AppendInt(b, len(distances)), padded[:(used+7)/8])
}

func readDistances(r *codec.Reader, spare []uint32, most int) []uint32 {
	count := int(r.AtMost(uint64(most), "the number of near parents"))
	code := r.Bytes(MaxRecordBytes, "the length of the distances")
	distances := slices.Grow(spare[:0], count+gapsAtOnce)[:count+gapsAtOnce]
	// Zeros follow the code, so a whole word can be loaded from anywhere in it.
	var padded paddedCode
	copy(padded[:], code)
	if used := padded.read(distances); used > 8*len(code) || count > 0 && distances[count-1] > MaxDistance {
		r.Failf("a distance is cut short, or too great")
		return spare[:0]
	}
	return distances[:count]
}

// A paddedCode has room for the most that read can look at, whatever the bits are.
type paddedCode [limit.Parents*(2*tooManyZeros+1)/8 + 8]byte

// write encodes distances, and returns the bits that it used. It stores a word after every gap,
// since the processor could not predict when one is full.
func (c *paddedCode) write(distances []uint32) (used uint) {
	var word uint64 // has the bits of the last byte that has been begun
	var last uint32
	for _, distance := range distances {
		gap := uint64(distance - last)
		zeros := uint(bits.Len64(gap|1) - 1)
		code := (gap<<1 ^ 2<<(zeros&63) | 1) << ((zeros + used%8) & 63)
		word |= code
		littleEndian.PutUint64(c[used/8:used/8+8], word)
		word >>= (used%8 + 2*zeros + 1) & 56
		used, last = used+2*zeros+1, distance
	}
	return used
}

// read fills all but the last gapsAtOnce of distances, which it may overwrite. It returns the bits that it used.
func (c *paddedCode) read(distances []uint32) (used int) {
	var distance uint32
	for i := 0; i < len(distances)-gapsAtOnce; {
		word := littleEndian.Uint64(c[used>>3:used>>3+8]) >> (used & 7)
		run := &gapRuns[word%uint64(len(gapRuns))]
		if run.count == 0 || i > len(distances)-2*gapsAtOnce {
			gap, length := firstGap(word)
			distance += gap
			distances[i] = distance
			i, used = i+1, used+length
			continue
		}
		next := distances[i : i+gapsAtOnce : i+gapsAtOnce]
		next[0], next[1], next[2], next[3] = distance+uint32(run.sums[0]), distance+uint32(run.sums[1]), distance+uint32(run.sums[2]), distance+uint32(run.sums[3])
		distance = next[3]
		i, used = i+int(run.count), used+int(run.length)
	}
	return used
}

// firstGap decodes the gap in the lowest bits of a word, and gives the length of its code.
func firstGap(word uint64) (gap uint32, length int) {
	zeros := bits.TrailingZeros64(word | 1<<tooManyZeros)
	top := uint32(1) << zeros
	return top | uint32(word>>(zeros+1))&(top-1), 2*zeros + 1
}

const gapsAtOnce, runBits = 4, 10

// A gapRun is the first few gaps that lie wholly within some runBits of code. It may have none.
type gapRun struct {
	sums   [gapsAtOnce]uint8 // of the first gap, the first two, and so on; the last is repeated
	count  uint16
	length uint16 // of their code, in bits
}

// gapRuns has the run that each value of runBits begins with. A gap cannot be found until the one
// before it has been decoded, so decoding them singly takes half as long again.
var gapRuns = func() (runs [1 << runBits]gapRun) {
	for word := range runs {
		run := &runs[word]
		for ; run.count < gapsAtOnce; run.count++ {
			gap, length := firstGap(uint64(word) >> run.length)
			if int(run.length)+length > runBits {
				break
			}
			run.length += uint16(length)
			for i := run.count; i < gapsAtOnce; i++ {
				run.sums[i] += uint8(gap)
			}
		}
	}
	return runs
}()
