package tables

import (
	"context"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// What a row shows depends only on the verdicts and on the writes to that row, to the UNIQUE values that it
// has had, and in the same way to the rows that it has pointed at. The present merge state lists all those writes.
// So one row of a past view needs a fold of just their operations, into blank tables.

// These are costs, in operations that take as long to fold.
const (
	blankTablesCost = 1000
	lookUpCost      = 2
)

// PastCost is about how many operations Past would fold.
func PastCost(s *State, v ledger.View) int {
	now := s.view.Cancelled
	return min(now.Minus(v.Cancelled).Len()+v.Cancelled.Minus(now).Len(), int(v.Len)-v.Cancelled.Len()+int(s.Position)/emptying)
}

// PastRow is Past, but only one row of the result is right. It takes its cost off a budget. It returns nil if
// that is too small, if v has another schema than s, or if a cause, a parting, a purge or a settlement bears on the row.
func PastRow(ctx context.Context, s *State, log *oplog.Reader, v ledger.View, row merge.RowKey, budget *int) (*State, error) {
	if *budget -= blankTablesCost; *budget < 0 || s.Position != v.Len || s.Catalog.Hash() != v.Catalog.Hash() {
		return nil, nil
	}
	var positions []Pos
	var isClosed bool
	err := onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		positions, isClosed = f.bearingOn(f.layoutFor(row.Table).keyOf(row), v.Cancelled, budget)
	})
	if err != nil || !isClosed {
		return nil, err
	}
	return buildFromBlank(ctx, s, log, v, func(f *fold) {
		f.appendEach(positions)
		f.settle()
	})
}

// buildFromBlank is buildPast on tables that have v's schema and verdicts, and no rows.
func buildFromBlank(ctx context.Context, s *State, log *oplog.Reader, v ledger.View, work func(*fold)) (*State, error) {
	blank := &State{Snapshot: s.Snapshot.Blank(), flushed: true, changed: s.changed}
	defer blank.Release()
	return buildPast(ctx, blank, log, v, func(f *fold) {
		f.view, f.cancelled, f.following = v, v.Cancelled, s.view.Following
		f.adopt(v.Catalog, forwards)
		work(f)
	})
}

const getSettlements literal = `SELECT position FROM _tw_markers`
const getRetyped literal = `SELECT 1 FROM _tw_retyped WHERE key = ?`

// bearingOn lists, ascending, the operations that bear on a row and are not among cancelled. It reports whether it has found them all.
func (f *fold) bearingOn(row string, cancelled bitmap.Set, budget *int) (positions []Pos, isClosed bool) {
	writes, isClosed := f.writesBearingOn(row, cancelled.Has, budget)
	if !isClosed {
		return nil, false
	}
	for _, w := range writes {
		positions = append(positions, w.Pos)
	}
	slices.Sort(positions)
	f.db.each(getSettlements, func(s *sqlite3.Stmt) {
		_, isAmongThem := slices.BinarySearch(positions, Pos(s.ColumnInt64(0)))
		isClosed = isClosed && !isAmongThem
	})
	return slices.Compact(positions), isClosed
}

// writesBearingOn lists the writes that bear on a row and are not left out, or none if it cannot find them all. It takes no account of settlements.
func (f *fold) writesBearingOn(row string, isLeftOut func(Pos) bool, budget *int) (found []merge.Stamp, isClosed bool) {
	queue, isQueued := []string{row}, map[string]bool{row: true}
	enqueue := func(key string, exists bool) bool {
		if exists && !isQueued[key] {
			queue, isQueued[key] = append(queue, key), true
		}
		*budget -= lookUpCost
		return *budget >= 0
	}
	for ; len(queue) > 0 && f.db.err == nil; queue = queue[1:] {
		key := queue[0]
		writes, err := f.own.decode(f.rows.peek(key)).History(&f.own.archive, f.own, math.MaxInt)
		writes = slices.DeleteFunc(writes, func(w merge.Stamp) bool { return w.Pos >= firstProvisional || isLeftOut(w.Pos) })
		if *budget -= len(writes); !f.db.ok(asDamage(err)) || *budget < 0 || exists(f.db, getRetyped, blobOf(key)) || f.parted.isDue && f.own.row.HasBonds() {
			return nil, false
		}
		if slices.ContainsFunc(writes, func(w merge.Stamp) bool { return f.purges.all.Has(w.Pos) }) {
			return nil, false // The constraint that led to the purge's grounds is gone.
		}
		found = append(found, writes...)
		if len(writes) > 0 && tableNumber([]byte(key)) != claimsNumber {
			f.eachSupport(key, writes, enqueue)
		}
	}
	if *budget < 0 {
		return nil, false
	}
	return found, true
}

// eachSupport visits the key of every parent and every claim that some writes can have given a row. A combination
// of values that has a NULL makes none, and is visited with false.
func (f *fold) eachSupport(key string, writes []merge.Stamp, visit func(key string, exists bool) (more bool)) {
	t, primary := f.splitKey(key)
	possible := make([]map[op.Value]bool, len(t.Columns))
	for i, c := range t.Key {
		possible[c] = map[op.Value]bool{primary[i]: true}
	}
	for _, c := range t.constrained {
		possible[c] = map[op.Value]bool{t.Columns[c].Default: true}
	}
	if len(t.constrained) > 0 {
		var items []merge.Item
		f.readWrites(writes, func(_ merge.Stamp, b *binding, change *op.RawChange) bool {
			items, _ = b.appendItems(items[:0], change, "")
			for _, item := range items {
				for _, c := range t.constrained {
					if t.slots[c] == item.Slot {
						possible[c][item.Value] = true
					}
				}
			}
			return true
		})
	}
	values := make([]op.Value, len(t.Columns))
	for _, fk := range t.parents {
		eachCombination(values, fk.Columns, possible, func() bool {
			parent, points := fk.parentKey(nil, values)
			return visit(string(parent), points)
		})
	}
	for _, u := range t.uniques {
		eachCombination(values, u.Columns, possible, func() bool {
			claim, has := merge.ClaimOf(u.Unique, values)
			return visit(claimKey(claim), has)
		})
	}
}

// eachCombination gives some columns of values each combination of their possible values, until visit returns false.
func eachCombination(values []op.Value, columns []int, possible []map[op.Value]bool, visit func() bool) bool {
	if len(columns) == 0 {
		return visit()
	}
	for values[columns[0]] = range possible[columns[0]] {
		if !eachCombination(values, columns[1:], possible, visit) {
			return false
		}
	}
	return true
}
