package watch

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// latestOwn lists, ascending, as many of this device's operations up to a position as can be watched.
func latestOwn(log *oplog.Reader, tips []oplog.Pos, upto oplog.Pos) (own []oplog.Pos) {
	for _, p := range tips {
		for found := 0; p != 0 && found < limit.WatchedChanges; p = log.Entry(p).Prev {
			if p <= upto {
				own = append(own, p)
				found++
			}
		}
	}
	slices.Sort(own)
	return slices.Compact(own)
}

type writeVisitor = func(*schema.Table, *op.RawChange, merge.Stamp)

// A writeReader reads operations' row changes, and keeps its memory from one operation to the next.
type writeReader struct{ room [2]op.RawChange }

// visit visits the row changes of the operation at p, but for a marker. Each stamp has the operation's time.
func (r *writeReader) visit(log *oplog.Reader, view *ledger.View, p oplog.Pos, visit writeVisitor) error {
	if !log.Entry(p).Kind.MayHaveRows() {
		return log.Err()
	}
	record, err := log.SkimAt(p)
	if err != nil {
		return err
	}
	return r.visitRecord(log, view, p, &record.Record, visit)
}

// visitRecord is visit for a caller that has read the record, which must be of a kind that may have rows.
func (r *writeReader) visitRecord(log *oplog.Reader, view *ledger.View, p oplog.Pos, record *oplog.Record, visit writeVisitor) error {
	timeMs, changes, err := op.AppendSplit(r.room[:0], record.Seq, record.Rest)
	if err != nil {
		return err
	}
	catalog, err := view.CatalogOf(log, p)
	if err != nil {
		return err
	}
	for place := range changes {
		if raw := &changes[place]; raw.Settles == 0 {
			visit(catalog.TableByNumber(raw.Table), raw, merge.Stamp{Time: timeMs, Depth: record.Depth, Pos: p, Place: place})
		}
	}
	return nil
}

// A columnSet has a bit for each column's id. Some columns share a bit, so sets that meet may have no column in common.
type columnSet uint64

const wholeRow = ^columnSet(0)

// columnsOf gives the columns that a change writes, and those of them in which it can replace another change's value.
func columnsOf(table *schema.Table, c *op.RawChange) (written, replaced columnSet) {
	if c.Verb != op.Update {
		return wholeRow, wholeRow
	}
	for set := range c.Sets.All() {
		bit := columnSet(1) << (table.Columns[set.Column].ID[0] % 64)
		if written |= bit; !set.Add {
			replaced |= bit
		}
	}
	return written, replaced
}
