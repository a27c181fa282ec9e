package feed

import (
	"slices"

	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// An encoder is the scratch space for making records. It holds nothing between calls.
type encoder struct {
	parents []dag.Index
	record  wire.Record
	bytes   []byte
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

	// Runs keep to the history's order, so the distances ascend.
	var listed run // the run of the last parent, which the next is most likely in too
	for _, parent := range slices.Backward(stored.Parents) {
		if !listed.has(parent) {
			listed = f.told.runOf(parent)
		}
		distance := entry - listed.entryOf(parent)
		near := listed.count > 0 && distance-1 < wire.MaxDistance
		switch {
		case near && parent == stored.Prev:
			r.PrevDistance = uint32(distance)
		case near:
			r.Near = append(r.Near, uint32(distance))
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
	scratch.bytes = r.Append(scratch.bytes[:0], stored.Seq)
	r.Rest = nil
	return scratch.bytes, stored.Catalog, nil
}
