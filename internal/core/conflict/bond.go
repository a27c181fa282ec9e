package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// This file says what the ties and partings of a view make of its lives.

func (t *trail) addBonds(w *Write) {
	add := func(life op.Life) {
		if t.bonds == nil {
			t.bonds = map[op.Life][]*Write{}
		}
		t.bonds[life] = append(t.bonds[life], w)
	}
	for parting := range w.Partings.All() {
		add(parting.Life)
	}
	if w.Tie == nil {
		return
	}
	bound := w.Tie.Yielding
	if len(w.Tie.Columns) == 0 {
		bound = w.Hosts
	}
	for life := range bound.All() {
		add(life)
	}
}

// isParted reports whether an insert has parted from the life on a ground that the view's catalog lacks.
func (l *life) isParted() bool {
	k := l.key
	var partedAt, keptAt uint32
	for _, w := range k.bonds[l.name] {
		switch {
		case !k.view.has(w):
		case w.Tie != nil && len(w.Tie.Columns) == 0:
			keptAt = max(keptAt, w.Depth)
		case w.follows(k.deleted):
			for parting := range w.Partings.All() {
				if parting.Life == l.name && !k.view.hasGround(parting.Ground) {
					partedAt = max(partedAt, w.Depth)
				}
			}
		}
	}
	return partedAt != 0 && partedAt >= keptAt
}

func (v *view) hasGround(ground op.Ground) bool {
	if v.grounds == nil {
		v.grounds = v.catalog.Grounds()
	}
	return v.grounds[ground]
}

// leaders lists, for each tie that spares the life a constraint on some columns, the lives that have later values there.
func (l *life) leaders(columns []int) (lists [][]*life) {
	k := l.key
	for _, w := range k.bonds[l.name] {
		isRead := func(tied int) bool { return slices.Contains(columns, k.table.ColumnByID(w.Own.Columns[tied].ID)) }
		if w.Tie == nil || !slices.ContainsFunc(w.Tie.Columns, isRead) || !k.view.has(w) {
			continue
		}
		var leaders []*life
		own := l.lastToSet(columns)
		for name := range w.Hosts.All() {
			if other := k.life(name); other != nil && other.lastToSet(columns).follows(own) {
				leaders = append(leaders, other)
			}
		}
		if len(leaders) > 0 {
			lists = append(lists, leaders)
		}
	}
	return lists
}

func (l *life) yields(columns []int) bool { return len(l.leaders(columns)) > 0 }

func (l *life) lastToSet(columns []int) (last *Write) {
	for _, column := range columns {
		if w := l.winner(l.key.table.Columns[column]); w.follows(last) {
			last = w
		}
	}
	return last
}

// hasLostLeaders reports whether the life has yielded to lives of which none shows.
func (l *life) hasLostLeaders() bool {
	t := l.key.table
	areLost := func(columns []int) bool {
		return slices.ContainsFunc(l.leaders(columns), func(leaders []*life) bool { return !slices.ContainsFunc(leaders, (*life).shows) })
	}
	return len(l.key.bonds[l.name]) > 0 && slices.ContainsFunc(t.HidingColumns(), areLost)
}
