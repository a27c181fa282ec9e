package model

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// A row has the writes to one key.
type row struct {
	table    *app.Table
	blank    app.Row
	writes   []*write             // in order of their signed times, cancelled ones included
	anchored []*write             // those that have anchors
	markers  []*write             // which are no writes
	byAuthor map[[8]byte][]*write // by the tag of each author
	fold     *fold                // nil until it is needed
	hashed   *state               // what the state hash has of this row
	touched  bool                 // whether it is in Model.touched
}

// A state is a row as queries see it. It is never changed once it is made.
type state struct {
	values app.Row
	digest uint32
}

func (m *Model) row(c *wire.Change) *row {
	key := append(app.Row{int64(c.Table)}, c.Key...)
	r := m.rows[key.String()]
	if r == nil {
		table := &app.Tables[c.Table]
		r = &row{table: table, byAuthor: map[[8]byte][]*write{}, blank: make(app.Row, 1+len(table.Columns))}
		copy(r.blank, key)
		m.rows[key.String()] = r
		m.tables[c.Table] = append(m.tables[c.Table], r)
	}
	return r
}

// touch is called when a row's writes may come to something else.
func (m *Model) touch(r *row) {
	r.fold = nil
	if !r.touched {
		r.touched = true
		m.touched = append(m.touched, r)
	}
}

func (r *row) find(w *write) int {
	i, _ := slices.BinarySearchFunc(r.writes, w, compare)
	return i
}

func (r *row) insert(w *write) {
	r.writes = slices.Insert(r.writes, r.find(w), w)
	tag := [8]byte(w.Author[:])
	r.byAuthor[tag] = append(r.byAuthor[tag], w)
	if len(w.Anchors) > 0 {
		r.anchored = append(r.anchored, w)
	}
}

// liveWrites gives those in the order of writes.
func (r *row) liveWrites() []*write {
	isLive := func(e *entry) bool { return e.live }
	writes := slices.DeleteFunc(slices.Clone(r.writes), func(w *write) bool { return !w.live || w.isInVain || w.extent == idle })
	if len(r.anchored) > 0 {
		for _, w := range writes {
			w.sortTime = r.time(w, isLive)
		}
		slices.SortFunc(writes, func(a, b *write) int { return cmp.Or(cmp.Compare(a.sortTime, b.sortTime), breakTie(a, b)) })
	}
	return writes
}

// refresh is called before rows are read, since verdicts may have changed.
func (m *Model) refresh() {
	defer m.reviewSettlements()
	if len(m.rejudged) > 0 {
		m.reviewPurges()
	}
	for e := range m.rejudged {
		for _, w := range e.writes {
			m.touch(w.row)
		}
	}
	m.rejudged = map[*entry]bool{}
	if !m.causesAreStale {
		return
	}
	m.causesAreStale = false
	for id, c := range m.causes {
		if c.live == m.holdsLive(id) {
			continue
		}
		c.live = !c.live
		for _, w := range c.inserts {
			m.touch(w.row)
		}
	}
}

// shown is a row as queries see it, or nil if it does not show.
func (m *Model) shown(r *row) *state {
	if r == nil {
		return nil
	}
	lives := m.showingLives(r)
	return r.fold.row(lives)
}

// showingLives follows "Foreign keys" in docs/protocol/tables.md. The app's foreign keys have no cycle.
func (m *Model) showingLives(r *row) (lives []showing) {
	if r.fold == nil {
		r.fold = m.newFold(r)
	}
	var leaders map[*life][][]*life
	// mayPass reports whether a life passes a constraint or may be excused, and notes the lives that it then relies on.
	mayPass := func(l *life, passes bool, columns ...int) bool {
		all, lists := r.fold.leaders(l, columns...)
		if len(all) == 0 {
			return passes
		}
		if !passes {
			lists = append(lists, all)
		}
		leaders[l] = append(leaders[l], lists...)
		return true
	}
	if len(r.fold.ties) > 0 {
		leaders = map[*life][][]*life{}
	}
	for _, l := range r.fold.lives {
		if m.isParted(r, l) {
			continue
		}
		if m.lost.has(l.present[0].Table) {
			lives = append(lives, showing{life: l})
			continue
		}
		s, shows := showing{life: l}, mayPass(l, !m.hasLostValue(r, l), r.table.Unique)
		for i, fk := range r.table.Foreign {
			holds := !shows || l.parents[i] == "" || m.referenceHolds(fk, m.rows[l.parents[i]], l.names[i])
			if fk.OnDelete != app.SetNull && mayPass(l, holds, fk.Columns...) || holds {
				continue
			}
			shows = fk.OnDelete == app.SetNull
			for _, column := range fk.Columns {
				s.cleared |= 1 << column
			}
		}
		if shows {
			lives = append(lives, s)
		}
	}
	return withoutFollowers(lives, leaders)
}

func (m *Model) referenceHolds(fk app.ForeignKey, parent *row, named []wire.Dot) bool {
	if parent == nil {
		return false
	}
	cascades := fk.OnDelete != app.NoAction
	return slices.ContainsFunc(m.showingLives(parent), func(l showing) bool {
		if l.hasStanding(named, cascades) {
			return true
		}
		isFirst := !l.isReused && !(cascades && l.hasReplace)
		return (isFirst || l.hasStanding(lastResorts(named), cascades)) && !slices.ContainsFunc(parent.fold.inserts, func(w *write) bool { return w.isCoveredBy(named) })
	})
}

// Row is the row with a table's number and a primary key, or nil if it does not show.
func (m *Model) Row(key app.Row) app.Row {
	m.refresh()
	if s := m.shown(m.rows[key.String()]); s != nil {
		return s.values
	}
	return nil
}

// Digest is the digest of the result of app.Query(tables).
func (m *Model) Digest(tables int) (sum uint32) {
	m.refresh()
	for _, table := range m.tables[:tables] {
		for _, r := range table {
			if s := m.shown(r); s != nil {
				sum += s.digest
			}
		}
	}
	return sum
}

// Rows is the result of app.Query(tables), as strings.
func (m *Model) Rows(tables int) (rows []string) {
	m.refresh()
	for _, r := range slices.Concat(m.tables[:tables]...) {
		if s := m.shown(r); s != nil {
			rows = append(rows, s.values.String())
		}
	}
	return rows
}
