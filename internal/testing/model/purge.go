package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A changeName is a change, whatever its time.
type changeName struct {
	by    *node
	place int
}

// findVain gives the changes of purges that are no writes, given which operations are live. The nodes are in a causal order.
func (h *History) findVain(nodes, live []*node) map[changeName]bool {
	vain := map[changeName]bool{}
	for _, n := range nodes {
		rows := op.RowsOf(n.Body)
		if n.Time != 0 || len(rows) == 0 || rows[0].Settles != 0 || n.catalog.Rules() < 4 || !slices.Contains(n.Uses, h.foundersGrant()) {
			continue
		}
		held, past := closure(n.parents), &database{catalog: n.catalog, vain: vain}
		past.playAll(slices.DeleteFunc(slices.Clone(live), func(other *node) bool { return !held[other.ID] }))
		for place := range rows {
			w := write{Change: &rows[place], by: n, place: place}
			if r := past.rowOf(w); r != nil && w.Lift == 0 && w.Tie == nil && (r.isDeletedInVain(w) || past.isClearedInVain(r, w)) {
				vain[changeName{n, place}] = true
			}
		}
	}
	return vain
}

// InVain lists the changes of purges that are no writes, in no order.
func (v *View) InVain() (changes []op.Change) {
	for name := range v.database.vain {
		changes = append(changes, op.RowsOf(name.by.Body)[name.place])
	}
	return changes
}

func (w write) isAnchoredOn(other write) bool {
	return other.by != nil && slices.ContainsFunc(w.Anchors, func(a op.Anchor) bool { return !a.NamesAuthor() && a.Op == other.by.ID })
}

func (l *life) lastInsert() (last write) {
	for _, w := range l.row.writes {
		if w.Verb == op.Insert && slices.Contains(w.lives(), l.name) {
			last = w
		}
	}
	return last
}

func (r *row) isDeletedInVain(w write) bool {
	isEnded := func(l *life) bool {
		return l.exists && slices.ContainsFunc(r.lives, func(anchored *life) bool {
			return anchored.exists && w.isAnchoredOn(anchored.lastInsert()) && compareWrites(l.lastInsert(), anchored.lastInsert()) <= 0
		})
	}
	parted := map[op.Life]bool{}
	for _, other := range r.writes {
		if other.Verb == op.Delete {
			clear(parted)
		}
		for parting := range other.Partings.All() {
			parted[parting.Life] = true
		}
	}
	shows := func(l *life) bool { return isEnded(l) && l.shows }
	needsDelete := func(l *life) bool { return isEnded(l) && !l.shows && !parted[l.name] }
	return w.Verb == op.Delete && slices.ContainsFunc(r.lives, shows) && !slices.ContainsFunc(r.lives, needsDelete)
}

func (db *database) isClearedInVain(r *row, w write) bool {
	return w.Verb == op.Update && slices.ContainsFunc(r.lives, func(l *life) bool {
		cleared, inVain := 0, 0
		for _, fk := range r.table.ForeignKeys {
			setsNull := func(set op.Set) bool { return set.Value == op.Value{} && slices.Contains(fk.Columns, set.Column) }
			if _, isReference := db.parentOf(fk, l.values); !l.exists || !fk.Nulls() || !isReference || !slices.ContainsFunc(w.Sets, setsNull) {
				continue
			}
			isReplaced := func(column int) bool { return w.isAnchoredOn(l.winners[column]) }
			readsNull := func(column int) bool { return db.readsNull(l, column) }
			if cleared++; slices.ContainsFunc(fk.Columns, isReplaced) && !slices.ContainsFunc(fk.Columns, readsNull) {
				inVain++
			}
		}
		return cleared > 0 && inVain == cleared
	})
}
