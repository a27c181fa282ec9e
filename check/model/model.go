// Package model works out what a replica must show, from the sections
// "Liveness" and "Tables and the state hash" of docs/protocol.md. It knows only
// the app's schema and its changes, and takes every operation to be valid.
package model

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// An Op is an operation with its id.
type Op struct {
	*wire.Op
	ID wire.ID
}

// A Model is the state after some operations, which are added parents first.
type Model struct {
	db          wire.ID
	ops         map[wire.ID]*entry
	users       map[wire.Ref][]*entry // of each grant
	revocations map[wire.Ref][]*entry // of each grant
	withdrawals map[wire.ID][]*entry  // of each revocation
	causes      map[wire.ID]*cause
	granting    []*entry
	versions    []*entry               // the genesis and the schema changes
	loose       []*entry               // the operations that app.Tightening does not permit
	scopes      map[string]policyScope // by scope
	alive       int
	rows        map[string]*row
	tables      [][]*row
	hash        ltHash // of the rows' and grants' hashed fields
	authority   ltHash
}

type entry struct {
	*Op
	live   bool
	barred bool
	kept   map[*entry]bool // by a revocation
	rules  []*app.Rule     // of its policy scope, that it has seen or is
	hashed []bool          // which of its grants are in the authority hash
	rows   []*row          // by change
}

// New returns a model that holds nothing.
func New(db wire.ID) *Model {
	m := &Model{
		db: db, scopes: map[string]policyScope{}, ops: map[wire.ID]*entry{}, rows: map[string]*row{}, tables: make([][]*row, len(app.Tables)),
		users: map[wire.Ref][]*entry{}, revocations: map[wire.Ref][]*entry{}, withdrawals: map[wire.ID][]*entry{},
		causes: map[wire.ID]*cause{},
	}
	m.authority.add(wire.Ref{Op: db}.ID(), 1)
	return m
}

// Has reports whether an operation was added.
func (m *Model) Has(id wire.ID) bool { return m.ops[id] != nil }

// Live reports whether an operation was added and is not cancelled.
func (m *Model) Live(id wire.ID) bool { return m.Has(id) && m.ops[id].live }

// Cancelled counts the operations that are not live.
func (m *Model) Cancelled() int { return len(m.ops) - m.alive }

// Add applies an operation whose parents have all been added.
func (m *Model) Add(op *Op) {
	e := &entry{Op: op, hashed: make([]bool, len(op.Grants))}
	m.ops[op.ID] = e
	for _, g := range op.Uses {
		m.users[g] = append(m.users[g], e)
	}
	for _, g := range op.Revokes {
		m.revocations[g] = append(m.revocations[g], e)
	}
	switch op.Kind {
	case wire.Revocation:
		e.kept = map[*entry]bool{}
		for _, id := range op.Cut {
			for kept := m.ops[id]; kept != nil; kept = m.ops[kept.Prev] {
				e.kept[kept] = true
			}
		}
	case wire.Withdrawal:
		m.withdrawals[op.Withdraws] = append(m.withdrawals[op.Withdraws], e)
	case wire.Grants:
		m.granting = append(m.granting, e)
	case wire.Genesis, wire.Schema:
		m.versions = append(m.versions, e)
		m.bar(e)
	case wire.Rows:
		if m.isLoose(e) {
			m.loose = append(m.loose, e)
			e.barred = slices.ContainsFunc(m.versions, isBarrier) // being valid, it has none in its past
		}
	}
	for place, c := range op.Changes {
		r := m.row(c)
		r.insert(write{e, place})
		e.rows = append(e.rows, r)
		m.addCause(write{e, place})
	}
	m.addToPolicyScope(e)
	m.rejudge(e)
	if op.IsBarrier() {
		m.refreshCauses()
	}
}

// grant is what a reference names, and is empty for the founders' grant.
func (m *Model) grant(g wire.Ref) wire.Grant {
	if grants := m.ops[g.Op].Grants; g.Place < uint64(len(grants)) {
		return grants[g.Place]
	}
	return wire.Grant{}
}

func isBarrier(version *entry) bool { return version.Text == app.Tightening }

// isLoose reports whether a volunteer adds more than app.Tightening permits.
func (m *Model) isLoose(e *entry) bool {
	isVolunteer := func(g wire.Ref) bool { return m.grant(g).Role == "volunteer" }
	return slices.ContainsFunc(e.Uses, isVolunteer) && slices.ContainsFunc(e.Changes, func(c wire.Change) bool {
		return c.Table == app.Shelters && slices.ContainsFunc(c.Sets, func(s wire.Set) bool {
			amount, _ := s.Value.(int64)
			return s.Column == app.Occupancy && amount > app.TightLimit
		})
	})
}

// bar cancels what a new version does not permit and has not seen.
func (m *Model) bar(version *entry) {
	for _, e := range m.loose {
		if isBarrier(version) && !m.descends(version, e, map[*entry]bool{}) {
			e.barred = true
			m.rejudge(e)
		}
	}
}

func (m *Model) descends(e, from *entry, tried map[*entry]bool) bool {
	if e.Depth <= from.Depth || tried[e] {
		return e == from
	}
	tried[e] = true
	return slices.ContainsFunc(e.Parents, func(p wire.ID) bool { return m.descends(m.ops[p], from, tried) })
}

// rejudge brings e's verdict up to date, and then all that hang on it.
func (m *Model) rejudge(e *entry) {
	live := !e.barred && !slices.ContainsFunc(e.Uses, func(g wire.Ref) bool { return !m.holds(g, e) })
	if live == e.live {
		return
	}
	e.live = live
	if live {
		m.alive++
	} else {
		m.alive--
	}
	for place, r := range e.rows {
		r.forget(write{e, place})
	}
	affected := slices.Clone(e.Revokes)
	if e.Kind == wire.Withdrawal {
		affected = m.ops[e.Withdraws].Revokes
	}
	for place := range e.Grants {
		affected = append(affected, wire.Ref{Op: e.ID, Place: uint64(place)})
	}
	for _, g := range affected {
		for _, user := range m.users[g] {
			m.rejudge(user)
		}
	}
}

// holds reports whether a grant is good for e or, if e is nil, for a new operation.
func (m *Model) holds(g wire.Ref, e *entry) bool {
	return m.Live(g.Op) && !slices.ContainsFunc(m.revocations[g], func(r *entry) bool {
		return m.Stands(r.ID) && !r.kept[e]
	})
}

// Stands reports whether a revocation is in force.
func (m *Model) Stands(id wire.ID) bool {
	return m.Live(id) && !slices.ContainsFunc(m.withdrawals[id], func(w *entry) bool { return w.live })
}

// Beaten lists the other operations whose writes come after one of id's, in the same row.
func (m *Model) Beaten(id wire.ID) (by []wire.ID) {
	e := m.ops[id]
	for place, r := range e.rows {
		for _, w := range r.writes[r.find(write{e, place}):] {
			if w.entry != e {
				by = append(by, w.ID)
			}
		}
	}
	return by
}

type write struct {
	*entry
	place int
}

func (w write) time() uint64 { return w.Time + w.Changes[w.place].Lift }

func compare(a, b write) int {
	return cmp.Or(cmp.Compare(a.time(), b.time()), cmp.Compare(a.Depth, b.Depth), wire.Compare(a.ID, b.ID), cmp.Compare(a.place, b.place))
}
