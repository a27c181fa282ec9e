package feed

import (
	"math/bits"

	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// An encoder is the scratch space for making records. It holds nothing between calls.
type encoder struct {
	parents   []dag.Index
	record    wire.Record
	distances distanceSet
	bytes     []byte
}

// encode makes the record of an entry, which is valid until the next call on any feed.
//
// Each link numbers its entries in its own way, so a record is made for each copy that is sent.
// That costs no more than making it once, since a replica sends about one copy of each operation.
func (f *Feed) encode(entry uint64) (record []byte, catalog [32]byte, err error) {
	history, scratch := f.source.History, &f.source.encoder
	stored, err := history.Record(scratch.parents, f.told.indexOf(entry))
	if err != nil {
		return nil, catalog, err
	}
	scratch.parents = stored.Parents
	r := &scratch.record
	*r = wire.Record{Depth: stored.Depth, Far: r.Far[:0], Near: r.Near[:0], Rest: stored.Rest}
	if stored.Seq == 1 {
		r.Author, r.Partition = history.KeyOf(stored.Author), history.PartitionOf(stored.Author)
	}

	var listed run // the run of the last parent, which the next is most likely in too
	for _, parent := range stored.Parents {
		if !listed.has(parent) {
			listed = f.told.runOf(parent)
		}
		distance := entry - listed.entryOf(parent)
		near := listed.count > 0 && distance-1 < wire.MaxDistance
		switch {
		case near && parent == stored.Prev:
			r.PrevDistance = uint32(distance)
		case near:
			scratch.distances.add(distance)
		case parent == stored.Prev:
			r.PrevID = f.View.Name(&dag.Entry{Author: stored.Author}).ID
			if r.PrevID != nil {
				*r.PrevID = history.ID(parent)
			}
		default:
			e := history.Entry(parent)
			r.Far = append(r.Far, f.View.Name(&e))
		}
	}
	r.Near = scratch.distances.drain(r.Near)
	scratch.bytes = r.Append(scratch.bytes[:0], stored.Seq)
	r.Rest = nil
	return scratch.bytes, stored.Catalog, nil
}

// A distanceSet sorts distances, as a bitmap.
type distanceSet struct {
	words    []uint64
	greatest uint64
}

func (s *distanceSet) add(distance uint64) {
	for uint64(len(s.words)) <= distance/64 {
		s.words = append(s.words, 0)
	}
	s.words[distance/64] |= 1 << (distance % 64)
	s.greatest = max(s.greatest, distance)
}

// drain appends the distances in ascending order, and empties the set.
func (s *distanceSet) drain(distances []uint32) []uint32 {
	if s.greatest == 0 {
		return distances
	}
	used := s.words[:s.greatest/64+1]
	for i, word := range used {
		for ; word != 0; word &= word - 1 {
			distances = append(distances, uint32(64*i+bits.TrailingZeros64(word)))
		}
	}
	clear(used)
	s.greatest = 0
	return distances
}
