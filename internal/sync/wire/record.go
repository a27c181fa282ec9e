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

// longestGap is the most bits that the code of one gap takes.
const longestGap = 2*15 + 1

// appendDistances writes the gaps between the distances in Elias's gamma code. At the peak rate
// an operation names hundreds of the last two thousand entries, and each takes about half a byte.
func appendDistances(b []byte, distances []uint32) []byte {
	length, last := 0, uint32(0)
	for _, distance := range distances {
		length += 2*bits.Len32(distance-last) - 1
		last = distance
	}
	length = (length + 7) / 8
	b = codec.AppendInt(codec.AppendInt(b, len(distances)), length)
	end := len(b) + length

	var word uint64 // has the bits that are still to be appended, in its lowest `held`
	var held int
	last = 0
	for _, distance := range distances {
		gap := uint64(distance - last)
		last = distance
		zeros := bits.Len64(gap) - 1
		low := gap &^ (1 << zeros)
		word |= (low<<1 | 1) << (held + zeros)
		held += 2*zeros + 1
		if held >= 32 {
			b = littleEndian.AppendUint32(b, uint32(word))
			word >>= 32
			held -= 32
		}
	}
	return littleEndian.AppendUint32(b, uint32(word))[:end]
}

func readDistances(r *codec.Reader, spare []uint32, most int) []uint32 {
	count := int(r.AtMost(uint64(most), "the number of near parents"))
	code := r.Bytes(MaxRecordBytes, "the length of the distances")
	distances := slices.Grow(spare[:0], count)[:count]

	var word, distance uint64 // word has the next bits of the code, in its lowest `held`
	var held int
	for i := range distances {
		if held < longestGap && len(code) >= 4 {
			word |= uint64(littleEndian.Uint32(code)) << held
			code = code[4:]
			held += 32
		}
		for held < longestGap && len(code) > 0 {
			word |= uint64(code[0]) << held
			code = code[1:]
			held += 8
		}
		zeros := bits.TrailingZeros64(word)
		used := 2*zeros + 1
		one := uint64(1) << (zeros & 63)
		distance += one | word>>((zeros+1)&63)&(one-1)
		if used > held || distance > MaxDistance {
			r.Failf("a distance is cut short, or too great")
			return spare[:0]
		}
		word >>= used & 63
		held -= used
		distances[i] = uint32(distance)
	}
	return distances
}
