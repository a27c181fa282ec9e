package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// IsInVain reports whether a change of a purge removes what its writer would have seen, by the present verdicts.
// The answer rests only on the purge's past. See "Purges" in docs/protocol/tables.md.
func (s *Scan) IsInVain(c *Change) bool {
	if len(c.Anchors) == 0 || c.Lift != 0 || c.Tie != nil || c.Settles != 0 || c.Verb == op.Insert {
		return false
	}
	k := s.hindsightOf(c).at(c.Own.ID, c.Key)
	if c.Verb == op.Delete {
		return k.isDeletedInVain(c)
	}
	return k.hasLife(func(l *life) bool { return l.isClearedInVain(c) })
}

// hindsightOf is the view of the live operations in an adjustment's past.
func (s *Scan) hindsightOf(adjustment *Change) *view {
	if s.hindsights[adjustment.Pos] == nil {
		s.hindsights[adjustment.Pos] = &view{scan: s, catalog: adjustment.Catalog, held: livePast{s.source, adjustment.Pos}}
	}
	return s.hindsights[adjustment.Pos]
}

func (c *Change) isAnchoredOn(w *Write) bool {
	return slices.ContainsFunc(c.Anchors, func(a op.Anchor) bool { return !a.NamesAuthor() && a.Op == w.ID.Op })
}

// isDeletedInVain reports whether one of the lives that a delete ends shows, and none would come back wrongly without the delete.
func (k *viewedKey) isDeletedInVain(c *Change) bool {
	var last *Write // the last of the lives' inserts that the delete is behind
	k.hasLife(func(l *life) bool {
		if c.isAnchoredOn(l.entered) {
			last = l.entered
		}
		return last != nil
	})
	isEnded := func(l *life) bool { return last != nil && !l.entered.follows(last) }
	shows := func(l *life) bool { return isEnded(l) && l.shows() }
	needsDelete := func(l *life) bool { return isEnded(l) && !l.shows() && !l.hasParting() }
	return k.hasLife(shows) && !k.hasLife(needsDelete)
}

// hasParting reports whether an insert in the view has parted from the life, which keeps the life hidden once its constraint is gone.
func (l *life) hasParting() bool {
	k := l.key
	return slices.ContainsFunc(k.bonds[l.name], func(w *Write) bool { return w.Tie == nil && k.view.has(w) && w.follows(k.deleted) })
}

// isClearedInVain reports whether an update clears references of the life, all of which read as they were written.
func (l *life) isClearedInVain(c *Change) bool {
	t, isCleared := c.Own, false
	for i := range t.ForeignKeys {
		fk := &t.ForeignKeys[i]
		if !fk.Nulls() || !slices.ContainsFunc(c.Sets, isNullIn(fk)) || l.pointer(fk) == nil {
			continue
		}
		isReplaced := func(column int) bool { return c.isAnchoredOn(l.winner(t.Columns[column])) }
		if !slices.ContainsFunc(fk.Columns, isReplaced) || !l.showsReference(t, fk) {
			return false
		}
		isCleared = true
	}
	return isCleared
}

func isNullIn(fk *schema.ForeignKey) func(op.Set) bool {
	return func(set op.Set) bool { return set.Value == op.Value{} && slices.Contains(fk.Columns, set.Column) }
}
