package feed

import (
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// An encoder is the scratch space for making records. It holds nothing between calls.
type encoder struct {
	record wire.Record
	bytes  []byte
}

// A sharedRecord is a record with what its form depends on: which of the parents it gives as distances.
type sharedRecord struct {
	bytes   []byte
	catalog [32]byte
	// firstNear is the earliest of those parents, or else the operation. LastFar is the latest of the others, or zero.
	firstNear, lastFar dag.Index
	// lastNamed is lastFar, but for prev, which takes no bytes unless it is a distance.
	lastNamed dag.Index
	// reachesFurther is set if it has a distance that not every reader can resolve.
	reachesFurther bool
}

// suits reports whether a list gives the same parents of the operation at i as distances, and has
// skipped nothing among them. All such lists have the same record for it.
func (r *sharedRecord) suits(t *told, i dag.Index) bool {
	own := t.runOf(i)
	if !own.has(r.firstNear) {
		return false
	}
	return r.lastFar < t.runs.Front().index || own.has(r.lastFar) && i-r.lastFar > wire.UsualDistance
}

// record is the record of an entry, which is valid until the next call on any feed.
func (f *Feed) record(entry uint64) (record []byte, catalog [32]byte, err error) {
	i := f.told.indexOf(entry)
	if f.told.span.count > 0 {
		return f.laneRecord(entry, i)
	}
	shared := &f.source.describe(i).record
	if shared.bytes != nil && shared.suits(&f.told, i) {
		return shared.bytes, shared.catalog, nil
	}
	made, err := f.encode(entry, i)
	if err == nil && f.source.isNew(i) && !made.reachesFurther && made.suits(&f.told, i) {
		*shared = made
		shared.bytes = f.source.memo.keep(made.bytes)
	}
	return made.bytes, made.catalog, err
}

// encode makes the record of an entry, which stands for the operation at i.
func (f *Feed) encode(entry uint64, i dag.Index) (sharedRecord, error) {
	history, scratch := f.source.History, &f.source.encoder
	stored, err := history.Record(i)
	if err != nil {
		return sharedRecord{}, err
	}
	made := sharedRecord{catalog: stored.Catalog, firstNear: i}
	r := &scratch.record
	*r = wire.Record{Depth: stored.Depth, Far: r.Far[:0], Near: r.Near[:0], Rest: stored.Rest}
	if stored.Seq == 1 {
		r.Author, r.Partition = history.KeyOf(stored.Author), history.PartitionOf(stored.Author)
	}

	// Runs keep to the history's order, so the distances ascend.
	var listed run // the run of the last parent, which the next is most likely in too
	for _, word := range slices.Backward(stored.Parents) {
		for word.Bits != 0 {
			parent := word.Last()
			if !listed.has(parent) {
				listed = f.told.runOf(parent)
			}
			distance := entry - listed.entryOf(parent)
			if isNear := listed.count > 0 && distance-1 < f.reach; !isNear {
				made.lastFar = max(made.lastFar, parent)
				if parent != stored.Prev {
					made.lastNamed = max(made.lastNamed, parent)
				}
				f.addFar(r, &stored, parent)
				word.Bits &^= 1 << (parent % 64)
				continue
			}
			reach := min(uint64(parent-listed.index), f.reach-distance, uint64(parent%64))
			near := bitmap.Word[dag.Index]{First: word.First, Bits: word.Bits &^ (1<<((uint64(parent)-reach)%64) - 1)}
			word.Bits, made.firstNear = word.Bits^near.Bits, near.Lowest()
			if back := uint64(parent - stored.Prev); stored.Prev != 0 && back <= reach {
				r.PrevDistance = uint32(distance + back)
				near.Bits &^= 1 << (stored.Prev % 64)
			}
			r.Near = r.Near.AppendBits(distance, bits.Reverse64(near.Bits)>>(63-parent%64))
		}
	}
	made.reachesFurther = max(r.Near.Last(), uint64(r.PrevDistance)) > wire.UsualDistance
	scratch.bytes = r.Append(scratch.bytes[:0], stored.Seq)
	r.Rest, made.bytes = nil, scratch.bytes
	return made, nil
}

// addFar has a record name a parent that it cannot give as a distance.
func (f *Feed) addFar(r *wire.Record, stored *dag.Record, parent dag.Index) {
	history := f.source.History
	if parent != stored.Prev {
		e := history.Entry(parent)
		r.Far = append(r.Far, f.View.Name(&e))
	} else if r.PrevID = f.View.Name(&dag.Entry{Author: stored.Author}).ID; r.PrevID != nil {
		*r.PrevID = history.ID(parent)
	}
}

// appendHint appends the hint for an entry's record, if the reader wants it. Only a new operation's is worth working out.
func (f *Feed) appendHint(frame []byte, entry uint64, record []byte) []byte {
	if !f.wanted.Hints {
		return frame
	}
	i := f.told.indexOf(entry)
	if f.source.isNew(i) {
		return wire.AppendHint(frame, f.source.Hints.Find(i, record))
	}
	return wire.AppendHint(frame, f.source.Hints.Get(i, record))
}
