package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// leaders lists, for each tie by which a life yields in a constraint on some columns, the lives that it yields to.
func (l *life) leaders(columns []int, onlyBinding bool) (lists [][]*life) {
	for _, w := range l.row.writes {
		isRead := func(tied int) bool { return slices.Contains(columns, l.row.columnOf(w, op.Set{Column: tied})) }
		if w.Tie == nil || onlyBinding && !w.Tie.Binds || !w.Tie.Yielding.Has(l.name) || !slices.ContainsFunc(w.Tie.Columns, isRead) {
			continue
		}
		leaders := slices.DeleteFunc(slices.Clone(l.row.lives), func(other *life) bool {
			return !other.exists || !slices.Contains(w.lives(), other.name) || !other.leads(l, columns, w)
		})
		if len(leaders) > 0 {
			lists = append(lists, leaders)
		}
	}
	return lists
}

// leads holds if a life has had a later value in some columns than another has, from a write that is shallower than a tie.
func (l *life) leads(other *life, columns []int, tie write) bool {
	yielded := other.lastToSet(columns)
	return comparePlaces(l, other, columns...) > 0 && slices.ContainsFunc(l.row.writes, func(w write) bool {
		isRead := func(set op.Set) bool {
			return slices.Contains(columns, l.row.columnOf(w, set)) && !w.leavesBlank(set.Column)
		}
		isOwn := w == l.lastToSet(columns)[0] || slices.ContainsFunc(w.Sets, isRead) && slices.Contains(w.lives(), l.name)
		return isOwn && w.by.depth < tie.by.depth && slices.CompareFunc([]write{w}, yielded, compareWrites) > 0
	})
}

func (l *life) yields(columns []int) bool { return len(l.leaders(columns, false)) > 0 }

func (l *life) isExcused(columns []int) bool {
	return slices.ContainsFunc(slices.Concat(l.leaders(columns, false)...), func(leader *life) bool { return leader.shows })
}

// hasLostLeaders holds if a tie binds a life to lives of which none shows.
func (l *life) hasLostLeaders() bool {
	for _, columns := range l.row.table.HidingColumns() {
		for _, leaders := range l.leaders(columns, true) {
			if !slices.ContainsFunc(leaders, func(leader *life) bool { return leader.shows }) {
				return true
			}
		}
	}
	return false
}

// findParted marks each life from which a present insert has parted, on a ground that the catalog lacks and that would still hide the life.
func (db *database) findParted() {
	for _, rows := range db.rows {
		for _, r := range rows {
			for _, l := range r.lives {
				l.isParted = l.exists && db.isParted(l)
			}
		}
	}
}

func (db *database) isParted(l *life) bool {
	for _, w := range slices.Backward(l.row.writes) {
		if w.Verb == op.Delete {
			break
		}
		for parting := range w.Partings.All() {
			if parting.Life == l.name && !db.catalog.Grounds()[parting.Ground] && !db.isFormer && db.formerlyHides(w, parting) {
				return true
			}
		}
	}
	return false
}

// formerlyHides folds, under the last catalog to have it, the operations that had not heard of the loss of a parting's ground.
func (db *database) formerlyHides(insert write, parting op.Parting) bool {
	former := &database{catalog: db.catalog.BeforeLosing(parting.Ground), isFormer: true, vain: db.vain}
	if former.catalog == nil || !insert.by.catalog.IsWithin(former.catalog) {
		former.catalog = insert.by.catalog
	}
	former.playAll(slices.DeleteFunc(slices.Clone(db.live), func(n *node) bool {
		return len(op.RowsOf(n.Body)) > 0 && !n.catalog.Grounds()[parting.Ground] && !n.catalog.IsWithin(former.catalog)
	}))
	return !slices.ContainsFunc(former.rowOf(insert).shownLives(), func(l *life) bool { return l.name == parting.Life })
}

// lastResorts has a dot for anyone in place of each last resort among some references, and no other dot.
func lastResorts(named []op.Seen) op.Seen {
	var dots []op.Dot
	for _, seen := range named {
		for _, dot := range seen.AppendDots(nil) {
			if dot.Tag == op.LastResort && dot.Depth > 0 {
				dots = append(dots, op.Dot{Tag: op.Anyone, Depth: dot.Depth})
			}
		}
	}
	return op.MakeSeen(dots...)
}
