package backfill

import (
	"encoding/binary"
	"slices"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A shelf keeps unchecked operations in little memory, in the order in which they came. A liar
// can always fill it, so it must be small, and yet hold a large theft. The zero shelf is empty.
type shelf struct {
	items []item
	first int        // the items before it have gone
	byID  flat.Index // of the items that have not gone
	bytes int        // the memory that those take

	// origins has the first few headers that came, without their seq, prev and depth. A small
	// operation is half header, and most share one with many others.
	origins []op.Header
}

type item struct {
	id op.ID
	// packed is nil once the item has gone. It is a zero and the full form, or else the number of
	// an origin from 1, seq, depth, the number of parents, those, and the rest.
	packed []byte
}

const (
	itemBytes   = 96 // about the memory that an item takes besides its packed bytes
	mostOrigins = 255
)

// find returns an item's place, or −1.
func (s *shelf) find(id op.ID) int {
	for place := range s.byID.Candidates(flat.Hash(id)) {
		if s.items[place].id == id {
			return place
		}
	}
	return -1
}

func (s *shelf) has(id op.ID) bool { return s.find(id) >= 0 }

// get is for an operation that the shelf has.
func (s *shelf) get(id op.ID) *op.Op { return s.unpack(s.items[s.find(id)].packed) }

// add is for an operation that the shelf lacks.
func (s *shelf) add(o *op.Op) {
	packed := s.pack(o)
	s.byID.Add(flat.Hash(o.ID), len(s.items))
	s.items = append(s.items, item{o.ID, packed})
	s.bytes += len(packed) + itemBytes
}

func (s *shelf) remove(id op.ID) {
	place := s.find(id)
	if place < 0 {
		return
	}
	s.byID.Remove(flat.Hash(id), place)
	s.bytes -= len(s.items[place].packed) + itemBytes
	s.items[place].packed = nil
	switch {
	case s.byID.Len() == 0:
		*s = shelf{}
	case len(s.items) > 3*s.byID.Len()/2:
		s.compact()
	}
}

// trim drops the operations that came first, until the rest take no more than room.
func (s *shelf) trim(room int) {
	for s.bytes > max(room, 0) {
		for s.items[s.first].packed == nil {
			s.first++
		}
		s.remove(s.items[s.first].id)
	}
}

// compact gives back the room of the items that have gone.
func (s *shelf) compact() {
	s.items = slices.Clone(slices.DeleteFunc(s.items, func(it item) bool { return it.packed == nil }))
	s.first, s.byID = 0, flat.Index{}
	for place, it := range s.items {
		s.byID.Add(flat.Hash(it.id), place)
	}
}

func (s *shelf) pack(o *op.Op) []byte {
	origin := op.Header{DB: o.DB, Partition: o.Partition, Author: o.Author, Catalog: o.Catalog}
	number := 1 + slices.Index(s.origins, origin)
	if number == 0 && len(s.origins) < mostOrigins {
		s.origins = append(s.origins, origin)
		number = len(s.origins)
	}
	if number == 0 {
		return slices.Concat([]byte{0}, o.Encode())
	}
	b := []byte{byte(number)}
	for _, n := range []uint32{o.Seq, o.Depth, uint32(len(o.Parents))} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	for _, parent := range o.Parents {
		b = append(b, parent[:]...)
	}
	return slices.Concat(b, o.Rest())
}

// unpack ignores errors, since the operation passed when it came.
func (s *shelf) unpack(packed []byte) *op.Op {
	number, b := packed[0], packed[1:]
	if number == 0 {
		o, _ := op.Skim(b)
		return o
	}
	next := func() uint32 {
		n, size := binary.Uvarint(b)
		b = b[size:]
		return uint32(n)
	}
	header := s.origins[number-1]
	header.Seq = next()
	header.Depth = next()
	parents := make([]op.ID, next())
	for i := range parents {
		b = b[copy(parents[i][:], b):]
	}
	o, _ := op.SkimParts(header, parents, b)
	return o.WithParents(parents)
}
