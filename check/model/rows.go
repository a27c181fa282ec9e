package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

type row struct {
	blank  *state
	writes []write  // in order, cancelled ones included
	states []*state // after each of the first writes
	hashed *state   // what the state hash has of this row
}

// A state is never changed once it is made, but for what it caches.
type state struct {
	exists bool
	values app.Row
	digest uint32
	parent string
	cached bool
}

func (m *Model) row(c wire.Change) *row {
	key := append(app.Row{int64(c.Table)}, c.Key...)
	r := m.rows[key.String()]
	if r == nil {
		table := app.Tables[c.Table]
		values := make(app.Row, 1+len(table.Columns))
		copy(values, key)
		if table.Counter != 0 {
			values[1+table.Counter] = int64(0)
		}
		r = &row{blank: &state{values: values}}
		m.rows[key.String()] = r
		m.tables[c.Table] = append(m.tables[c.Table], r)
	}
	return r
}

func (r *row) find(w write) int {
	i, _ := slices.BinarySearchFunc(r.writes, w, compare)
	return i
}

func (r *row) insert(w write) {
	r.writes = slices.Insert(r.writes, r.find(w), w)
	r.forget(w)
}

// forget drops the states that depend on w.
func (r *row) forget(w write) { r.states = r.states[:min(len(r.states), r.find(w))] }

func (r *row) state() *state {
	s := r.blank
	if len(r.states) > 0 {
		s = r.states[len(r.states)-1]
	}
	for _, w := range r.writes[len(r.states):] {
		if w.live {
			s = s.after(w.Changes[w.place])
		}
		r.states = append(r.states, s)
	}
	if !s.cached {
		s.digest = s.values.Digest()
		s.parent = s.values.ParentKey()
		s.cached = true
	}
	return s
}

func (s *state) after(c wire.Change) *state {
	next := &state{exists: c.Verb == wire.Insert || c.Verb == wire.Update && s.exists, values: slices.Clone(s.values)}
	for _, set := range c.Sets {
		if 1+set.Column >= uint64(len(next.values)) {
			continue // app.Widening's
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

// shown is the state of a row if it shows, and otherwise nil.
func (m *Model) shown(r *row) *state {
	if r == nil {
		return nil
	}
	s := r.state()
	if !s.exists || s.parent != "" && m.shown(m.rows[s.parent]) == nil {
		return nil
	}
	return s
}

// Digest is the digest of the result of app.Query(tables).
func (m *Model) Digest(tables int) (sum uint32) {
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
	for _, r := range slices.Concat(m.tables[:tables]...) {
		if s := m.shown(r); s != nil {
			rows = append(rows, s.values.String())
		}
	}
	return rows
}
