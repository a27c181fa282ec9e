package tables

import (
	"iter"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A causeReader is the fold as package causes reads it, for one transaction.
type causeReader struct {
	*merger
	*archive

	ops     map[Pos]rowsOp // those that Items has read lately
	opBytes int
}

func newCauseReader(f *fold) *causeReader {
	return &causeReader{merger: f.own, archive: &f.own.archive}
}

func (r *causeReader) Table(id schema.TableID) *schema.Table {
	if r.fold.catalog == nil {
		return nil
	}
	return r.fold.catalog.TableByID(id)
}

func (r *causeReader) table(id schema.TableID) *table { return r.fold.tableOf(r.Table(id)) }

func (r *causeReader) Slot(table schema.TableID, id [16]byte) int {
	return r.table(table).layout.knownSlot(id)
}

func (r *causeReader) State(k merge.RowKey) []byte { return r.fold.stateOf(k) }

func (r *causeReader) Values(k merge.RowKey, row *merge.Row) []op.Value {
	t := r.table(k.Table)
	return t.values(nil, decodeKey(nil, []byte(t.layout.keyOf(k))), row)
}

func (r *causeReader) Losses(k merge.RowKey, values []op.Value) iter.Seq2[*schema.Unique, Pos] {
	return func(yield func(*schema.Unique, Pos) bool) {
		t := r.table(k.Table)
		for _, u := range t.uniques {
			if lost, takenBy := r.fold.lost(u, t.layout.keyOf(k), values); lost && u.nulls == nil && !yield(u.Unique, takenBy) {
				return
			}
		}
	}
}

func (r *causeReader) Items(write merge.Stamp, table schema.TableID) []merge.Item {
	const mostOpBytes = 8 << 20
	f := r.fold
	o, found := r.ops[write.Pos]
	if !found {
		var err error
		o, err = read(f.log, f.view, write.Pos)
		f.db.ok(err)
		if r.ops == nil || r.opBytes > mostOpBytes {
			r.ops, r.opBytes = map[Pos]rowsOp{}, 0
		}
		r.ops[write.Pos] = o
		r.opBytes += o.bytes
	}
	if write.Place >= len(o.rows) {
		return nil
	}
	r.layout = r.table(table).layout
	return r.bindItems(nil, &o, write.Place)
}

func (r *causeReader) IsPointedAt(k merge.RowKey) bool { return r.fold.hasWaiting(k) }

func (r *causeReader) OK(err error) bool { return r.fold.db.ok(asDamage(err)) }
