package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// BringsBack reports whether a row would show if the row of a hidden conflict did.
func (c *Conflict) BringsBack(table schema.TableID, key []op.Value) bool {
	s := c.finder.Scan
	isOwn := func(t *trail) bool { return t.table.ID == c.Row.Table.ID && slices.Equal(t.key, c.Row.Key) }
	restored := view{scan: s, catalog: s.catalog, held: s.source, restores: isOwn}
	return restored.at(table, key).hasLife((*life).shows)
}

// awaitsRestore reports whether a write would be in its row if some hidden conflicts were applied. Such a conflict
// stands for all that is hidden with its row. Once dismissed, it stands only for what it hid from the dismisser.
func (s *Scan) awaitsRestore(w *Write) bool {
	if s.restored == nil {
		s.restored = &view{scan: s, catalog: s.catalog, held: s.source}
	}
	v := s.restored
	v.restores = func(t *trail) bool {
		if t.restoration == nil {
			t.restoration = s.restorationOf(t)
		}
		if dismissal := t.restoration.dismissal; dismissal != nil {
			s.restored = nil // What the view finds from here on holds only for this write.
			return dismissal.letsGo(w)
		}
		return t.restoration.isPossible
	}
	return v.isInRow(w)
}

// A restoration is the state of a key's hidden conflict.
type restoration struct {
	isPossible bool
	dismissal  *dismissal // nil unless the conflict has been dismissed
}

func (s *Scan) restorationOf(t *trail) *restoration {
	r := s.wholeRow(t)
	listed := (&finder{Scan: s, row: r}).hiddenWrite()
	found := &restoration{isPossible: listed != nil}
	if listed == nil {
		return found
	}
	if settlement := r.settlementOf(s.source, listed); settlement != nil {
		found.dismissal = s.dismissalBy(&settlement.Marker)
	}
	return found
}

// A dismissal is what the writer who dismissed a hidden conflict could have restored: with that conflict's key, and without.
type dismissal struct{ with, without view }

func (s *Scan) dismissalBy(marker *Change) *dismissal {
	held := s.source.KnownTo(marker.Pos)
	isOtherKey := func(t *trail) bool { return t.table.ID != marker.Own.ID || !slices.Equal(t.key, marker.Key) }
	return &dismissal{
		with:    view{scan: s, catalog: marker.Catalog, held: held, restores: func(*trail) bool { return true }},
		without: view{scan: s, catalog: marker.Catalog, held: held, restores: isOtherKey},
	}
}

// letsGo reports whether a write was hidden with the dismissed row in the dismisser's own tables.
func (d *dismissal) letsGo(w *Write) bool { return d.with.isInRow(w) && !d.without.isInRow(w) }
