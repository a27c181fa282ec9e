// Package model works out what a replica must show, from the sections "Liveness",
// "Admission" and "Tables and the state hash" of docs/protocol/README.md. It knows only
// the app's schema and its changes, and folds every operation as if it were valid.
// Of the conflicts, it lists only those of the kind copied.
package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// An Op is an operation with its id.
type Op struct {
	*wire.Op
	ID wire.ID
	// IsOutside marks an operation that only judges a past view, and is not one of its operations.
	IsOutside bool
}

// Mark is the mark that the operation fits.
func (o *Op) Mark() wire.Mark {
	return wire.Mark{Partition: o.Partition, Author: o.Author, Seq: o.Seq, ID: o.ID}
}

// A Model is the state after some operations, which are added parents first.
type Model struct {
	// Revivals only grows.
	Revivals []Revival

	world *app.World
	ops   map[wire.ID]*entry
	alive int             // how many operations are live
	heads map[*entry]bool // of the history

	users       map[wire.Ref][]*entry  // of each grant, and the proofs against it
	standing    map[wire.Ref][]*entry  // the revocations of each grant that stand
	withdrawals map[wire.ID][]*entry   // of each revocation
	markedBy    map[wire.Mark][]*entry // the barriers that have each mark
	sparedBy    map[wire.ID][]*entry   // the schema changes that spare each operation, held or not
	suspended   map[suspension]bool
	grantsTo    map[wire.ID][]wire.Ref // each key
	exposed     map[wire.ID][]*entry   // each key's writes that a policy barrier could forbid

	versions []*entry               // the genesis and the schema changes
	loose    []*entry               // the operations that app.Tightening does not permit
	scopes   map[string]policyScope // by name

	rows           map[string]*row
	tables         [][]*row
	settled        []*row                       // those that have markers
	lost           losses                       // by all the versions
	isFormer       bool                         // the model only judges a parting, and no life is parted in it
	claims         map[app.UniqueValue][]*write // by depth, id and place
	purges         []*entry                     // parents first
	vain           map[wire.Life]bool           // the changes of those that are in vain, by their names
	causes         map[wire.ID]*cause
	causesAreStale bool
	rejudged       map[*entry]bool // those whose verdict is not what it was when rows were last read

	// The sums are brought up to date only when the hash is asked for.
	authorities  []*entry // the operations that make grants, and the proofs
	touched      []*row   // the rows that have had a write added or judged again since then
	offsets      [][]int  // see nameOffsets
	rowSum       ltHash
	authoritySum ltHash
}

// An entry is an operation with all that the model has worked out about it.
type entry struct {
	*Op
	// rulesNumber is that of its catalog, or the one that it states.
	rulesNumber uint64
	lost        losses // in its catalog, or by the operation itself

	upheld    bool // by all its grants, so that it is live unless it is barred
	live      bool
	liveSince int
	forbidden bool // by the policy barriers, if it had only the grants that it uses

	isPolicyBarrier bool
	isDisarmed      bool

	ownHistory membership // in the history of its own partition
	anyHistory membership // in that of any partition

	kept   map[*entry]bool // what it keeps, if it is a revocation
	rules  []*app.Rule     // of its policy scope, that it has seen or is
	hashed []bool          // which of its grants are in the authority sum. A proof has one place, for itself
	writes []*write
}

// New returns a model that holds nothing.
func New(world *app.World) *Model {
	m := &Model{
		world:       world,
		ops:         map[wire.ID]*entry{},
		heads:       map[*entry]bool{},
		users:       map[wire.Ref][]*entry{},
		standing:    map[wire.Ref][]*entry{},
		withdrawals: map[wire.ID][]*entry{},
		markedBy:    map[wire.Mark][]*entry{},
		sparedBy:    map[wire.ID][]*entry{},
		suspended:   map[suspension]bool{},
		grantsTo:    map[wire.ID][]wire.Ref{},
		exposed:     map[wire.ID][]*entry{},
		scopes:      map[string]policyScope{},
		rows:        map[string]*row{},
		tables:      make([][]*row, len(app.Tables)),
		claims:      map[app.UniqueValue][]*write{},
		rejudged:    map[*entry]bool{},
		causes:      map[wire.ID]*cause{},
		vain:        map[wire.Life]bool{},
	}
	m.authoritySum.add(wire.Ref{Op: world.DB}.ID(), 1)
	return m
}

// Has reports whether an operation was added.
func (m *Model) Has(id wire.ID) bool { return m.ops[id] != nil }

// Add applies an operation whose parents have all been added.
func (m *Model) Add(op *Op) {
	e := &entry{Op: op, rulesNumber: max(1, op.StatedRules()), lost: lossesOf(op)}
	for _, parent := range op.Parents {
		e.rulesNumber = max(e.rulesNumber, m.ops[parent].rulesNumber)
		e.lost |= m.ops[parent].lost
	}
	m.lost |= e.lost
	m.ops[op.ID] = e
	for _, g := range op.Uses {
		m.users[g] = append(m.users[g], e)
	}
	for _, mark := range op.Marks {
		m.markedBy[mark] = append(m.markedBy[mark], e)
	}
	for _, id := range op.Spares {
		m.sparedBy[id] = append(m.sparedBy[id], e)
	}
	m.addWrites(e)
	switch op.Kind {
	case wire.Grants:
		e.hashed = make([]bool, len(op.Grants))
		m.authorities = append(m.authorities, e)
		for place, g := range op.Grants {
			m.grantsTo[g.Key] = append(m.grantsTo[g.Key], wire.Ref{Op: op.ID, Place: uint64(place)})
		}
	case wire.Revocation:
		e.kept = map[*entry]bool{}
		m.updateCut(e)
	case wire.Withdrawal:
		m.withdrawals[op.Withdraws] = append(m.withdrawals[op.Withdraws], e)
	case wire.Genesis, wire.Schema:
		m.versions = append(m.versions, e)
		e.isPolicyBarrier = op.Text == app.Tightening
		e.isDisarmed = m.isDisarmed(e)
		m.bar(e)
	case wire.Proof:
		if op.Partition == "" || m.Grant(op.Suspends).Scope != "*" {
			e.hashed = make([]bool, 1)
			m.authorities = append(m.authorities, e)
		}
		m.users[op.Suspends] = append(m.users[op.Suspends], e)
		m.suspended[suspension{op.Suspends, op.Partition}] = true
		m.rejudgeUsers(op.Suspends)
	}
	m.addToPolicyScope(e)
	if e.isPolicyBarrier || isSuccession(e) {
		m.updateDisarmed()
		for key := range m.exposed {
			m.rejudgeExposed(key)
		}
	}
	markedBy := m.markedBy[op.Mark()]
	for _, barrier := range markedBy {
		m.markHasCome(barrier)
	}
	m.rejudge(e)
	m.updateMarked(e)
	if op.IsBarrier() || op.Kind == wire.Grants || len(markedBy) > 0 || m.causes[op.ID] != nil {
		m.causesAreStale = true
	}
}

func (m *Model) addChanges(e *entry) {
	for place := range e.Changes {
		w := m.newWrite(e, place)
		if w.Settles != [8]byte{} {
			if w.row.markers = append(w.row.markers, w); len(w.row.markers) == 1 {
				m.settled = append(m.settled, w.row)
			}
			continue
		}
		w.row.insert(w)
		m.touch(w.row)
		e.writes = append(e.writes, w)
		m.addCause(w)
		m.addClaim(w)
	}
}

func (m *Model) addWrites(e *entry) {
	m.addChanges(e)
	if m.isPurge(e) {
		m.purges = append(m.purges, e)
	}
	if m.isLoose(e) {
		m.loose = append(m.loose, e)
		m.exposed[e.Author] = append(m.exposed[e.Author], e)
		e.forbidden = m.anyTighteningBars(e)
	}
}

func (m *Model) markHasCome(barrier *entry) {
	if barrier.Kind == wire.Revocation {
		m.updateCut(barrier)
		m.rejudgeRevoked(barrier)
	} else {
		m.bar(barrier)
		m.updateMarked(barrier)
	}
}

// Grant is what a reference names, and is empty for the founders' grant.
func (m *Model) Grant(g wire.Ref) wire.Grant {
	if grants := m.ops[g.Op].Grants; g.Place < uint64(len(grants)) {
		return grants[g.Place]
	}
	return wire.Grant{}
}

// isLoose reports whether a volunteer adds more than app.Tightening permits.
func (m *Model) isLoose(e *entry) bool {
	isVolunteer := func(g wire.Ref) bool { return m.Grant(g).Role == "volunteer" }
	return slices.ContainsFunc(e.Uses, isVolunteer) && slices.ContainsFunc(e.Changes, func(c wire.Change) bool {
		return c.Table == app.Shelters && slices.ContainsFunc(c.Sets, func(s wire.Set) bool {
			amount, _ := s.Value.(int64)
			return s.Column == app.Occupancy && amount > app.TightLimit
		})
	})
}

// bar forbids what a version does not permit and has not seen.
func (m *Model) bar(version *entry) {
	for _, e := range m.loose {
		if !e.forbidden && m.tighteningBars(version, e) {
			e.forbidden = true
			m.rejudge(e)
		}
	}
}

func (m *Model) anyTighteningBars(e *entry) bool {
	return slices.ContainsFunc(m.versions, func(version *entry) bool { return m.tighteningBars(version, e) })
}

// tighteningBars reports whether a version is app.Tightening, and is concurrent with a loose operation.
// That operation is in the root and, being valid, has no such version in its past.
func (m *Model) tighteningBars(version, e *entry) bool {
	return version.Text == app.Tightening && !version.isDisarmed && !m.hasSeen(version, e) && !m.spares(version, e)
}

// spares reports whether a schema change, or one in its past, lists an operation as spared.
func (m *Model) spares(version, e *entry) bool {
	return slices.ContainsFunc(m.sparedBy[e.ID], func(sparer *entry) bool { return m.hasSeen(version, sparer) })
}

// hasSeen reports whether an operation is e, or is in its past.
func (m *Model) hasSeen(e, other *entry) bool { return m.descends(e, other, map[*entry]bool{}) }

func (m *Model) descends(e, from *entry, tried map[*entry]bool) bool {
	if e.Depth <= from.Depth || tried[e] {
		return e == from
	}
	tried[e] = true
	return slices.ContainsFunc(e.Parents, func(p wire.ID) bool { return m.descends(m.ops[p], from, tried) })
}
