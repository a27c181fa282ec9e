package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// MayReturn reports whether a value that a write in no row has set could show, if some listed hidden conflicts were applied.
// The write is the one at a place among a row's.
func (s *Scan) MayReturn(r *Row, place int, set op.Set) bool {
	w, column := r.Writes[place], r.ColumnOf(&r.Writes[place].Change, set)
	replacesValue := func(later *Write) bool {
		showsWithIt := later.Fate != InNoRow || !slices.ContainsFunc(slices.Collect(w.Hosts.All()), func(life op.Life) bool { return !later.Hosts.Has(life) })
		return showsWithIt && slices.ContainsFunc(later.Sets, func(other op.Set) bool { return r.ColumnOf(&later.Change, other) == column })
	}
	if w.Fate != InNoRow || slices.ContainsFunc(r.Writes[place+1:], replacesValue) {
		return false
	}
	return s.asListed().isInRow(w)
}

// MayShow reports whether a row could show, if some listed hidden conflicts were applied.
func (s *Scan) MayShow(r *Row) bool { return slices.ContainsFunc(r.Writes, s.asListed().isInRow) }

// asListed is the view in which every listed hidden conflict has been applied.
func (s *Scan) asListed() *view {
	if s.listed == nil {
		s.listed = &view{scan: s, catalog: s.catalog, held: s.source, restores: func(t *trail) bool {
			if t.restoration == nil {
				t.restoration = s.restorationOf(t)
			}
			return t.restoration.isPossible && t.restoration.dismissal == nil
		}}
	}
	return s.listed
}
