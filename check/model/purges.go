package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// This file follows "Purges" in docs/protocol/tables.md.

// isPurge leaves out a purge that has no anchor, since none of its changes can be in vain.
func (m *Model) isPurge(e *entry) bool {
	isAnchored := func(c wire.Change) bool { return len(c.Anchors) > 0 }
	isMarker := func(c wire.Change) bool { return c.Settles != [8]byte{} }
	hasRows := slices.ContainsFunc(e.Changes, isAnchored) && !slices.ContainsFunc(e.Changes, isMarker)
	return hasRows && e.rulesNumber >= 4 && e.Time == 0 && slices.Contains(e.Uses, wire.Ref{Op: m.world.DB})
}

// reviewPurges judges every purge by the present verdicts. Each comes after those in its past, on which its view depends.
func (m *Model) reviewPurges() {
	for _, purge := range m.purges {
		view := m.viewBefore(purge)
		for _, w := range purge.writes {
			isInVain := w.Lift == 0 && w.Tie == nil && view.findsInVain(w)
			if isInVain != w.isInVain {
				w.isInVain = isInVain
				m.vain[wire.ChangeName(w.ID, w.place)] = isInVain
				m.touch(w.row)
			}
		}
	}
}

// viewBefore makes the rows of the live operations in a purge's past, under its catalog.
func (m *Model) viewBefore(purge *entry) *Model {
	view := New(m.world)
	view.lost, view.vain = purge.lost, m.vain
	for todo := slices.Clone(purge.Parents); len(todo) > 0; todo = todo[1:] {
		if id := todo[0]; view.ops[id] == nil {
			view.ops[id] = m.ops[id]
			todo = append(todo, m.ops[id].Parents...)
		}
	}
	view.versions = slices.DeleteFunc(slices.Clone(m.versions), func(v *entry) bool { return view.ops[v.ID] == nil })
	for _, e := range view.ops {
		if e.live {
			view.addChanges(&entry{Op: e.Op, rulesNumber: e.rulesNumber, lost: e.lost, live: true})
		}
	}
	return view
}

// findsInVain judges a change of the purge whose view this is.
func (m *Model) findsInVain(change *write) bool {
	r := m.row(change.Change)
	shown := m.showingLives(r)
	isAnchored := func(w *write) bool {
		return slices.ContainsFunc(change.Anchors, func(a wire.Anchor) bool { return !a.IsOnAuthor() && a.Op == w.ID })
	}
	switch change.Verb {
	case wire.Delete:
		return r.fold.endsInVain(shown, isAnchored)
	case wire.Update:
		return slices.ContainsFunc(r.fold.lives, func(l *life) bool { return m.clearsInVain(change, r, l, isAnchored) })
	}
	return false
}

// endsInVain reports whether a delete ends a life that shows, and no hidden life that lacks a parting.
func (f *fold) endsInVain(shown []showing, isAnchored func(*write) bool) bool {
	lastInsert := func(l *life) int { return slices.Index(f.writes, l.present[len(l.present)-1]) }
	reach, parted := -1, map[wire.Life]bool{}
	for _, l := range f.lives {
		if isAnchored(f.writes[lastInsert(l)]) {
			reach = max(reach, lastInsert(l))
		}
		for _, insert := range l.present {
			for _, parting := range insert.Partings {
				parted[wire.Life(parting[:8])] = true
			}
		}
	}
	endsShown := false
	for _, l := range f.lives {
		switch {
		case lastInsert(l) > reach:
		case slices.ContainsFunc(shown, func(s showing) bool { return s.life == l }):
			endsShown = true
		case !parted[l.name]:
			return false
		}
	}
	return endsShown
}

// clearsInVain reports whether an update clears some SET NULL keys of a life, and only ones that hold and that it has anchors for.
func (m *Model) clearsInVain(update *write, r *row, l *life, isAnchored func(*write) bool) bool {
	clears := false
	for i, fk := range r.table.Foreign {
		setsNull := slices.ContainsFunc(update.Sets, func(set wire.Set) bool {
			return set.Value == nil && slices.Contains(fk.Columns, int(set.Column))
		})
		if fk.OnDelete != app.SetNull || m.lost.has(update.Table) || !setsNull || l.parents[i] == "" {
			continue
		}
		isFromAnchor := func(column int) bool { return column >= r.table.Key && isAnchored(r.fold.writes[l.setAt[column]]) }
		if !m.referenceHolds(fk, m.rows[l.parents[i]], l.names[i]) || !slices.ContainsFunc(fk.Columns, isFromAnchor) {
			return false
		}
		clears = true
	}
	return clears
}
