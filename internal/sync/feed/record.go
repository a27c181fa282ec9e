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

// A sharedRecord is a record with what its form depends on: which of the parents it gives as distances.
type sharedRecord struct {
	bytes   []byte
	catalog [32]byte
	// firstNear is the earliest of those parents, or else the operation. LastFar is the latest of the others, or zero.
	firstNear, lastFar dag.Index
}

// suits reports whether a list gives the same parents of the operation at i as distances, and has
// skipped nothing among them. All such lists have the same record for it.
func (r *sharedRecord) suits(t *told, i dag.Index) bool {
	own := t.runOf(i)
	if !own.has(r.firstNear) {
		return false
	}
	return r.lastFar < t.runs.Front().index || own.has(r.lastFar) && i-r.lastFar > wire.MaxDistance
}

// record is the record of an entry, which is valid until the next call on any feed.
func (f *Feed) record(entry uint64) (record []byte, catalog [32]byte, err error) {
	i := f.told.indexOf(entry)
	shared := &f.source.describe(i).record
	if shared.bytes != nil && shared.suits(&f.told, i) {
		return shared.bytes, shared.catalog, nil
	}
	made, err := f.encode(entry, i)
	if err == nil && f.source.isNew(i) && made.suits(&f.told, i) {
		*shared = made
		shared.bytes = f.source.memo.keep(made.bytes)
	}
	return made.bytes, made.catalog, err
}

// encode makes the record of an entry, which stands for the operation at i.
func (f *Feed) encode(entry uint64, i dag.Index) (sharedRecord, error) {
	history, scratch := f.source.History, &f.source.encoder
	stored, err := history.Record(scratch.parents, i)
	if err != nil {
		return sharedRecord{}, err
	}
	made := sharedRecord{catalog: stored.Catalog, firstNear: i}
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
		if near {
			made.firstNear = parent
		} else {
			made.lastFar = max(made.lastFar, parent)
		}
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
	r.Rest, made.bytes = nil, scratch.bytes
	return made, nil
}
