package tables

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Package merge says what a stale insert is. This file finds them, and keeps each row's list of them true.
//
// A row that shows is looked at again whenever its parent admits less, and one with a stale insert waits in
// _tw_waiting for the parent to admit more. The list of a hidden row may be out of date until it is next
// looked at. That would not do in a cyclic stratum, where a hidden row may be presumed to show, so
// there every row with several inserts waits for its parents.

// A staleness is what a row's parents make of its present inserts.
type staleness struct {
	inserts []merge.Stamp // those that are stale, if some other is not
	isTotal bool          // all are stale, so the row does not show
	broken  []*foreignKey // the keys under which some insert is stale
}

// stalenessOf takes a row that exists, and its values.
func (f *fold) stalenessOf(t *table, row *merge.Row, values []op.Value) (s staleness) {
	var stale map[merge.Stamp]bool
	for _, fk := range t.identifying {
		f.buf, _ = fk.parentKey(f.buf[:0], values)
		key := string(f.buf)
		parent := f.parentRow(key)
		if parent.SurelyAdmitsAll(fk.Plain()) {
			continue
		}
		names, err := row.PresentNames(fk.slot, &f.own.archive, f.own)
		f.db.ok(asDamage(err))
		maps.DeleteFunc(names, func(_ merge.Stamp, named op.Seen) bool { return f.admitsNamed(parent, key, fk, named) })
		if len(names) == 0 {
			continue
		}
		s.broken = append(s.broken, fk)
		if stale == nil {
			stale = map[merge.Stamp]bool{}
		}
		for insert := range names {
			stale[insert] = true
		}
	}
	if len(stale) == 0 {
		return s
	}
	s.isTotal = len(stale) == f.countPresent(row)
	if !s.isTotal {
		s.inserts = slices.Collect(maps.Keys(stale))
	}
	return s
}

func (f *fold) countPresent(row *merge.Row) int {
	present, err := row.PresentInserts(&f.own.archive, f.own)
	f.db.ok(asDamage(err))
	return len(present)
}

// parentsShow reports whether all the parents show that a row with these values has under its identifying keys.
func (f *fold) parentsShow(t *table, values []op.Value) bool {
	return !slices.ContainsFunc(t.identifying, func(fk *foreignKey) bool {
		f.buf, _ = fk.parentKey(f.buf[:0], values)
		return !f.parentRow(string(f.buf)).Shown
	})
}

// setStale reports whether that has changed the row.
func (f *fold) setStale(row *merge.Row, inserts []merge.Stamp) (changed bool) {
	if !row.SetStale(inserts) {
		return false
	}
	f.db.ok(asDamage(row.Resolve(&f.own.archive, f.own)))
	return true
}

// reviewInserts brings up to date which inserts of a row that exists are stale, and its values in o.
// It reports whether all are stale.
func (f *fold) reviewInserts(t *table, o *outcome, row *merge.Row) (areAllStale bool) {
	s := f.stalenessOf(t, row, o.values)
	if f.setStale(row, s.inserts) {
		o.values, o.shift = t.values(o.values, o.primary, row), row.Shift()
	}
	awaited := s.broken
	if t.stratum.cyclic && len(t.identifying) > 0 && f.countPresent(row) > 1 {
		awaited = t.identifying
	}
	for _, fk := range awaited {
		f.buf, _ = fk.parentKey(f.buf[:0], o.values)
		f.referenced.add(f.buf)
		f.await(f.buf, fk, o, row)
	}
	return s.isTotal
}
