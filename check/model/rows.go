package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

type row struct {
	table    *app.Table
	blank    *state
	writes   []write  // in order of their signed times, cancelled ones included
	anchored []write  // those that have anchors
	states   []*state // after each of the first writes
	hashed   *state   // what the state hash has of this row
	touched  bool     // whether it is in Model.touched
}

// A state is a row after some of its writes. It is never changed once it is made, but for what it caches.
type state struct {
	exists bool
	values app.Row
	// generation and plainGeneration are as "Foreign keys" in docs/protocol.md defines them.
	generation, plainGeneration uint64
	// ended says that the row has had an ending since its counter's last opening. No table has two counters.
	ended bool
	// reinserted is the generation of the last ending, if that was an insert.
	reinserted uint64
	// names has the generation that the row names for each of its foreign keys.
	names []uint64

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
		r = &row{table: table, blank: &state{values: values, names: make([]uint64, len(table.Foreign))}}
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
			s = m.apply(r.table, s, w.Changes[w.place])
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

// apply is the state after one more live write.
func (m *Model) apply(table *app.Table, s *state, c wire.Change) *state {
	next := &state{
		exists:          c.Verb == wire.Insert || c.Verb == wire.Update && s.exists,
		values:          slices.Clone(s.values),
		generation:      s.generation,
		plainGeneration: s.plainGeneration,
		ended:           s.ended,
		reinserted:      s.reinserted,
		names:           slices.Clone(s.names),
	}
	isReplace := c.Verb == wire.Insert && c.Generation != 0 && len(c.Cause) == 0
	if len(c.Cause) == 0 || slices.ContainsFunc(c.Cause, m.allTrue) {
		next.generation = max(s.generation, c.Generation)
		if c.Generation != 0 && !isReplace {
			next.plainGeneration = max(s.plainGeneration, c.Generation)
			next.ended = s.ended || c.Verb == wire.Delete || c.Generation != s.reinserted
			next.reinserted = 0
			if c.Verb == wire.Insert {
				next.reinserted = c.Generation
			}
		}
	}
	for i, fk := range table.Foreign {
		var named uint64
		if i < len(c.References) {
			named = c.References[i]
		}
		setsColumn := slices.ContainsFunc(c.Sets, func(set wire.Set) bool { return slices.Contains(fk.Columns, int(set.Column)) })
		inPrimaryKey := slices.Max(fk.Columns) < table.Key
		switch {
		case inPrimaryKey && c.Verb == wire.Insert:
			next.names[i] = max(s.names[i], named)
		case c.Verb == wire.Insert || setsColumn:
			next.names[i] = named
		}
	}
	for _, set := range c.Sets {
		if 1+set.Column >= uint64(len(next.values)) {
			continue // The column is app.Widening's.
		}
		v := &next.values[1+set.Column]
		if set.Add && c.Verb == wire.Insert && !isReplace && next.ended {
			*v, next.ended = set.Value, false
		} else if set.Add {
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
			m.causes[term.Op] = &cause{live: m.ops[term.Op].live}
		}
		m.causes[term.Op].inserts = append(m.causes[term.Op].inserts, w)
	}
}

func (m *Model) allTrue(terms []wire.Term) bool {
	return !slices.ContainsFunc(terms, func(term wire.Term) bool { return m.causes[term.Op].live == term.Cancelled })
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
		if c.live == m.ops[id].live {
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

func (m *Model) referenceHolds(fk app.ForeignKey, parent *row, named uint64) bool {
	if m.shown(parent) == nil {
		return false
	}
	if fk.OnDelete == app.NoAction {
		return named >= m.state(parent).plainGeneration
	}
	return named >= m.state(parent).generation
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
