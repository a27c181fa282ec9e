package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

type row struct {
	table    *app.Table
	blank    *state
	writes   []write    // in order of their signed times, cancelled ones included
	anchored []write    // those that have anchors
	states   []*state   // after each of the first writes
	reuses   []write    // the deletes, and the inserts of a key that had been used
	reused   bool       // one of those is live
	ended    []wire.Dot // what those end whose causes hold
	hashed   *state     // what the state hash has of this row
	touched  bool       // whether it is in Model.touched
}

// A state is a row after some of its writes. It is never changed once it is made, but for what it caches.
type state struct {
	exists bool
	values app.Row
	// opened says that the row has had an opening since its last delete.
	opened bool
	// sources has those of the openings since the counter last became 0.
	sources [][8]byte
	// inserts has those since the last delete.
	inserts []write
	// names has the dots that the row names for each of its foreign keys.
	names [][]wire.Dot

	// These are worked out when they are first needed.
	cached  bool
	digest  uint32
	parents []string // the key of the parent under each foreign key, or "" if it is no reference
}

func (m *Model) row(c wire.Change) *row {
	key := append(app.Row{int64(c.Table)}, c.Key...)
	r := m.rows[key.String()]
	if r == nil {
		table := &app.Tables[c.Table]
		values := make(app.Row, 1+len(table.Columns))
		copy(values, key)
		if table.Counter != 0 {
			values[1+table.Counter] = int64(0)
		}
		r = &row{table: table, blank: &state{values: values, names: make([][]wire.Dot, len(table.Foreign))}}
		m.rows[key.String()] = r
		m.tables[c.Table] = append(m.tables[c.Table], r)
	}
	return r
}

func (m *Model) touch(r *row) {
	if !r.touched {
		r.touched = true
		m.touched = append(m.touched, r)
	}
}

func (r *row) find(w write) int {
	i, _ := slices.BinarySearchFunc(r.writes, w, compare)
	return i
}

func (r *row) insert(w write) {
	i := r.find(w)
	r.writes = slices.Insert(r.writes, i, w)
	if len(w.Changes[w.place].Anchors) > 0 {
		r.anchored = append(r.anchored, w)
	}
	if c := w.Changes[w.place]; c.Verb == wire.Delete || c.Entry == wire.Again {
		r.reuses = append(r.reuses, w)
	}
	r.forget(w)
}

// forget drops the states that depend on w.
func (r *row) forget(w write) {
	if len(r.anchored) > 0 {
		r.states = nil // Any write may move others in the order.
	}
	if len(r.states) > 0 {
		r.states = r.states[:min(len(r.states), r.find(w))]
	}
}

// state is the row after all its writes.
func (m *Model) state(r *row) *state {
	if len(r.states) < len(r.writes) {
		m.findEnded(r)
	}
	s := r.blank
	if len(r.states) > 0 {
		s = r.states[len(r.states)-1]
	}
	writes := r.writes[len(r.states):]
	if len(r.anchored) > 0 {
		writes = slices.SortedFunc(slices.Values(writes), r.comparer(func(e *entry) bool { return e.live }))
	}
	for _, w := range writes {
		if w.live {
			s = r.apply(s, w)
		}
		r.states = append(r.states, s)
	}
	if !s.cached {
		s.cached = true
		s.digest = s.values.Digest()
		for _, fk := range r.table.Foreign {
			s.parents = append(s.parents, s.values.ParentKey(fk))
		}
	}
	return s
}

// findEnded works out what bears on all of a row's writes, and drops its states if that has changed.
func (m *Model) findEnded(r *row) {
	var ended []wire.Dot
	reused := false
	for _, w := range r.reuses {
		c := w.Changes[w.place]
		reused = reused || w.live
		if w.live && slices.ContainsFunc(c.Cause, func(terms []wire.Term) bool { return m.allTrue(terms, w.Partition) }) {
			ended = append(ended, c.Ends...)
		}
	}
	if reused != r.reused || !slices.Equal(ended, r.ended) {
		r.reused, r.ended, r.states = reused, ended, nil
	}
}

func (w write) isCoveredBy(dots []wire.Dot) bool {
	return slices.ContainsFunc(dots, func(dot wire.Dot) bool {
		if dot.Depth == 0 {
			return dot.Tag == [8]byte(w.ID[:])
		}
		return (dot.Tag == [8]byte{} || dot.Tag == [8]byte(w.Author[:])) && uint64(dot.Depth) >= w.Depth
	})
}

// apply is the state after one more live write.
func (r *row) apply(s *state, w write) *state {
	table, c, isEnded := r.table, w.Changes[w.place], w.isCoveredBy(r.ended)
	next := &state{
		exists:  c.Verb == wire.Insert || c.Verb == wire.Update && s.exists,
		values:  slices.Clone(s.values),
		opened:  s.opened,
		sources: s.sources,
		inserts: s.inserts,
		names:   slices.Clone(s.names),
	}
	switch c.Verb {
	case wire.Delete:
		next.opened, next.inserts = false, nil
	case wire.Insert:
		// The states of a row share one array. What this overwrites belongs to states that have been dropped.
		next.inserts = append(s.inserts, w)
		next.opened = s.opened || !isEnded
	}
	if next.opened && !s.opened && c.Entry != wire.Replace && r.reused && table.Counter != 0 {
		next.values[1+table.Counter], next.sources = int64(0), nil
	}
	isRepeat := c.Source != [8]byte{} && slices.ContainsFunc(next.sources, func(s [8]byte) bool {
		return [4]byte(s[:4]) == [4]byte(c.Source[:4]) && ([2]byte(s[4:]) == [2]byte(c.Source[4:]) || [2]byte(s[6:]) == [2]byte(c.Source[6:]))
	})
	if c.Source != [8]byte{} && !isEnded {
		next.sources = append(slices.Clip(next.sources), c.Source)
	}
	for i, fk := range table.Foreign {
		var named []wire.Dot
		if i < len(c.References) {
			named = c.References[i]
		}
		setsColumn := slices.ContainsFunc(c.Sets, func(set wire.Set) bool { return slices.Contains(fk.Columns, int(set.Column)) })
		inPrimaryKey := slices.Max(fk.Columns) < table.Key
		switch {
		case inPrimaryKey && c.Verb == wire.Insert:
			next.names[i] = slices.Concat(s.names[i], named)
		case c.Verb == wire.Insert || setsColumn:
			next.names[i] = named
		}
	}
	for _, set := range c.Sets {
		if 1+set.Column >= uint64(len(next.values)) {
			continue // The column is app.Widening's.
		}
		if (isEnded || isRepeat && set.Add) && table.Counter != 0 && set.Column == uint64(table.Counter) {
			continue
		}
		v := &next.values[1+set.Column]
		if set.Add {
			sum, _ := (*v).(int64)
			amount, _ := set.Value.(int64)
			*v = sum + amount
		} else {
			*v = set.Value
		}
	}
	return next
}

// A cause is an operation that the causes of some inserts mention.
type cause struct {
	live    bool
	inserts []write
}

func (m *Model) addCause(w write) {
	for _, term := range slices.Concat(w.Changes[w.place].Cause...) {
		if m.causes[term.Op] == nil {
			m.causes[term.Op] = &cause{live: m.holdsLive(term.Op)}
		}
		m.causes[term.Op].inserts = append(m.causes[term.Op].inserts, w)
	}
}

func (m *Model) holdsLive(id wire.ID) bool { return m.Live(id) && !m.ops[id].IsOutside }

func (m *Model) allTrue(terms []wire.Term, partition string) bool {
	return !slices.ContainsFunc(terms, func(term wire.Term) bool {
		isLive := m.holdsLive(term.Op) && slices.Contains([]string{"", partition}, m.ops[term.Op].Partition)
		return isLive == term.Cancelled
	})
}

// refresh is called before rows are read, since verdicts may have changed.
func (m *Model) refresh() {
	for e := range m.rejudged {
		for place, r := range e.rows {
			r.forget(write{e, place})
			m.touch(r)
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
			w.rows[w.place].forget(w)
			m.touch(w.rows[w.place])
		}
	}
}

// shown is a row as queries see it, or nil if it does not show. The app's foreign keys have no cycle.
func (m *Model) shown(r *row) *state {
	if r == nil {
		return nil
	}
	s := m.state(r)
	if !s.exists || m.hasLostValue(r, s) {
		return nil
	}
	shown := s
	for i, fk := range r.table.Foreign {
		if s.parents[i] == "" || m.referenceHolds(fk, m.rows[s.parents[i]], s.names[i]) {
			continue
		}
		if fk.OnDelete != app.SetNull {
			return nil
		}
		shown = shown.cleared(fk)
	}
	return shown
}

func (m *Model) referenceHolds(fk app.ForeignKey, parent *row, named []wire.Dot) bool {
	if m.shown(parent) == nil {
		return false
	}
	inserts := m.state(parent).inserts
	isFirst := !parent.reused
	var replaced []wire.Dot
	for _, w := range inserts {
		if c := w.Changes[w.place]; c.Entry == wire.Replace && fk.OnDelete != app.NoAction {
			isFirst, replaced = false, append(replaced, c.Ends...)
		}
	}
	return isFirst || slices.ContainsFunc(inserts, func(w write) bool {
		stands := w == inserts[len(inserts)-1] || !w.isCoveredBy(parent.ended) && !w.isCoveredBy(replaced)
		return stands && w.isCoveredBy(named)
	})
}

// cleared is a copy of s with NULL in the columns of a foreign key.
func (s *state) cleared(fk app.ForeignKey) *state {
	values := slices.Clone(s.values)
	for _, column := range fk.Columns {
		values[1+column] = nil
	}
	return &state{values: values, digest: values.Digest()}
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
