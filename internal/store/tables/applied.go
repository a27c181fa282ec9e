package tables

import (
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Whether an applied write counts depends on another row, and on the schema. This file keeps a request from changing that by accident.

// dismissals lists those that must come before a transaction. An applied write may be back in its own row, as after
// a thief's revocation. To remove that row would have the application count again, so the write is first dismissed.
func (s *stamper) dismissals() (dismissals Adjustments) {
	f := s.tables.fold
	if s.tx.Removed == nil || f.settlements.idle.Len()+f.settlements.returned.Len() == 0 {
		return dismissals
	}
	removed := map[string]bool{}
	for table, primary := range s.tx.Removed {
		if l := f.layoutOf(table.ID); l != nil && f.settlements.marked[string(l.appendKey(nil, primary))] {
			removed[string(l.appendKey(nil, primary))] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(removed)) {
		t, _ := f.splitKey(key)
		if t == nil || s.onlyReplaces(merge.RowKey{Table: t.ID, Key: key[keyPrefix:]}) {
			continue
		}
		source := s.adjuster().source
		row := source.rowWith(t, key)
		for _, w := range row.Returned(source) {
			dismissals.Settlements = append(dismissals.Settlements, op.Rows{*row.MarkerOf(w)})
		}
	}
	return dismissals
}

// beforeOverrunning is for the applications of rules 2 that the transaction's inserts would end. One whose value
// shows is an obstacle. The write of any other is dismissed, so that it is not listed again.
func (s *stamper) beforeOverrunning() (found Adjustments) {
	f := s.tables.fold
	for i := 0; i < len(s.tx.Edits) && len(f.settlements.marked) > 0; i++ {
		e := &s.tx.Edits[i]
		current := f.catalog.TableByID(s.tx.Catalog.TableByNumber(e.Table).ID)
		if e.Verb != op.Insert || e.Prior != merge.Absent || current == nil {
			continue
		}
		t := f.tableOf(current)
		if !f.settlements.marked[string(t.layout.appendKey(nil, e.Key))] {
			continue
		}
		a := s.adjuster()
		row := a.source.Row(t.ID, e.Key)
		for w, settlement := range row.AtRiskOfInsert(a.source) {
			var columns []int
			for _, set := range row.SetsOf(w) {
				columns = append(columns, set.Column)
			}
			target := settlement.Application.Key
			if shown := a.columnsFrom(settlement.Marker.Pos, t, target, columns); len(shown) > 0 {
				found.Add(obstacle(t, target, "first set its "+t.list(shown, "", ", ")+" with UPDATE, in a transaction of its own"))
			} else if len(a.source.scan.In(row, func(other *conflict.Write) bool { return other == w })) == 0 {
				found.Settlements = append(found.Settlements, op.Rows{*row.MarkerOf(w)})
			}
		}
	}
	return found
}

// onlyReplaces reports whether the transaction replaces a row, and leaves its lives in place.
func (s *stamper) onlyReplaces(k merge.RowKey) (replaces bool) {
	for i := range s.tx.Edits {
		switch e := &s.tx.Edits[i]; {
		case e.Verb == op.Update || e.Row(s.tx.Catalog) != k:
		case e.Verb == op.Delete || e.Prior == merge.Absent || e.EndsReferences:
			return false
		default:
			replaces = len(e.Outdated) == 0
		}
	}
	return replaces
}

// appliedIn keeps what settlements have applied to a table's rows, since an application stops counting once one of its cells is constrained.
func (a *Adjuster) appliedIn(t *table, tests []gainedTest) (found Adjustments) {
	var constrained []int
	for _, test := range tests {
		for _, column := range test.columns {
			constrained = append(constrained, t.Cells[t.Columns[column].Cell].Columns...)
		}
	}
	var positions []Pos
	a.fold.db.each(getSettlements, func(s *sqlite3.Stmt) { positions = append(positions, Pos(s.ColumnInt64(0))) })
	for _, p := range positions {
		if o := a.source.read(p); o != nil && len(o.rows) > 1 && a.fold.own.Live(p) && o.catalog.TableByNumber(o.rows[0].Table).ID == t.ID {
			found.Add(a.applyAgain(t, a.source.changeAt(o, 0), a.source.changeAt(o, 1).Key, constrained))
			a.source.trim()
		}
	}
	return found
}

// applyAgain replaces a settlement with one that leaves out some columns, and has the same time. No such column's value may still show.
//
// The new one is deeper, so it would pass the writes that share that time. If there can be any, the write is left to be listed again.
func (a *Adjuster) applyAgain(t *table, marker conflict.Change, key []op.Value, leftOut []int) Adjustments {
	target := a.source.Row(t.ID, key)
	place := slices.IndexFunc(target.Writes, func(w *conflict.Write) bool { return w.Pos == marker.Pos })
	if place < 0 || target.Writes[place].Fate == conflict.InNoRow || a.fold.hides(t, key) {
		return Adjustments{}
	}
	applied, sets := target.Writes[place], target.SetsOf(target.Writes[place])
	kept := slices.DeleteFunc(slices.Clone(sets), func(set op.Set) bool { return slices.Contains(leftOut, set.Column) })
	if len(kept) == len(sets) {
		return Adjustments{}
	}
	if shown := a.columnsFrom(marker.Pos, t, key, leftOut); len(shown) > 0 {
		return obstacle(t, key, "first set its "+t.list(shown, "", ", ")+" with UPDATE")
	}
	wouldBePassed := func(later *conflict.Write) bool {
		return later.OrderMs == applied.OrderMs && slices.ContainsFunc(target.SetsOf(later), func(set op.Set) bool {
			return slices.ContainsFunc(kept, func(own op.Set) bool { return own.Column == set.Column && !(own.Add && set.Add) })
		})
	}
	if len(kept) > 0 && (a.sharesItsTime(stampOf(applied)) || slices.ContainsFunc(target.Writes[place+1:], wouldBePassed)) {
		return Adjustments{}
	}
	origin := a.source.Row(t.ID, marker.Key)
	settled := slices.IndexFunc(origin.Writes, func(w *conflict.Write) bool { return w.ID.Name() == marker.Settles })
	if settled < 0 { // A read has failed.
		return Adjustments{}
	}
	settlement := op.Rows{*origin.MarkerOf(origin.Writes[settled])}
	if len(kept) > 0 {
		settlement = append(settlement, op.Change{
			Table: t.Number, Verb: op.Update, Key: key, Sets: kept, Lives: applied.Lives, Lift: applied.TimeMs + applied.Lift, Anchors: applied.Anchors,
		})
	}
	return Adjustments{Settlements: []op.Rows{settlement}}
}

// columnsFrom lists those of some columns in which a life that shows has the value of one operation.
func (a *Adjuster) columnsFrom(p Pos, t *table, key []op.Value, columns []int) []int {
	row := a.row(t, key)
	lives := a.familyOf(t, key, row, columns...).lives
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(columns))), func(column int) bool {
		return !slices.ContainsFunc(lives, func(life judgedLife) bool {
			return row.Shown && row.IsMember(life.Name) && life.Winner(t.slots[column]).Pos == p
		})
	})
}
