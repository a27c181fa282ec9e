package wire

import (
	"math"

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
	Far   []Name    // the parents that are not on the list, prev apart
	Near  Distances // back to those that are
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
