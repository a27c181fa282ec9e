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
	if s.tx.Removed == nil || f.settlements.idle.Len() == 0 {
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
			dismissals.Changes = append(dismissals.Changes, *row.MarkerOf(w))
		}
	}
	return dismissals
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

// appliedIn makes an obstacle of each row that passes a gained constraint only by an application's value.
// The application stops counting once its cell is constrained.
func (a *Adjuster) appliedIn(t *table, test gainedTest) (found Adjustments) {
	var positions []Pos
	a.fold.db.each(getSettlements, func(s *sqlite3.Stmt) { positions = append(positions, Pos(s.ColumnInt64(0))) })
	for _, p := range positions {
		o := a.source.read(p)
		if o == nil || len(o.rows) < 2 || !a.fold.own.Live(p) {
			continue
		}
		if application := a.source.changeAt(o, 1); application.Own.ID == t.ID && a.upholds(application, t, test) {
			found.Add(obstacle(t, application.Key, "first set its "+t.list(test.columns, "", ", ")+" with UPDATE"))
		}
	}
	return found
}

// upholds reports whether a life that shows has a value from an application, and would fail a test without any application.
func (a *Adjuster) upholds(application conflict.Change, t *table, test gainedTest) bool {
	key := application.Key
	row := a.row(t, key)
	return row.Shown && slices.ContainsFunc(a.familyOf(t, key, row, test.columns...).lives, func(life judgedLife) bool {
		isApplied := func(slot int) bool { return life.Winner(slot).Pos == application.Pos }
		if !row.IsMember(life.Name) || !slices.ContainsFunc(t.slotsOf(test.columns), isApplied) {
			return false
		}
		values := t.values(nil, key, new(merge.Row))
		for _, w := range a.writesTo(t, key, test.columns) {
			if !w.IsApplication && (w.Hosts.Has(life.Name) || !row.IsDivided()) {
				t.overwrite(values, w)
			}
		}
		return test.hides(values)
	})
}
