package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/wire"
)

// A suspension is a grant in a partition, as a proof names it.
type suspension struct {
	grant     wire.Ref
	partition string
}

// A Revival says that an operation became live, for the first time or again, when the model held so many.
type Revival struct {
	Op   *Op
	Held int
}

// Live reports whether an operation was added and is not cancelled.
func (m *Model) Live(id wire.ID) bool { return m.Has(id) && m.ops[id].live }

// LiveSince is the Held of a live operation's latest Revival, or 0 if the operation is not live.
func (m *Model) LiveSince(id wire.ID) int {
	if !m.Live(id) {
		return 0
	}
	return m.ops[id].liveSince
}

// Cancelled counts the operations that are not live.
func (m *Model) Cancelled() int { return len(m.ops) - m.alive }

// Stands reports whether a revocation is in force. Of any other operation, it reports whether it is live.
func (m *Model) Stands(id wire.ID) bool {
	return m.Live(id) && !slices.ContainsFunc(m.withdrawals[id], func(w *entry) bool { return w.live })
}

// InHistory reports whether an operation is wanted, or is an ancestor of one that is.
func (m *Model) InHistory(id wire.ID) bool { return m.Has(id) && m.ops[id].anyHistory.in }

// Heads is the heads of each partition's history.
func (m *Model) Heads() (heads []wire.ID) {
	for e := range m.heads {
		heads = append(heads, e.ID)
	}
	return heads
}

// isUpheld reports whether an operation is live, or is only barred, given the verdicts that it depends on.
func (m *Model) isUpheld(e *entry) bool {
	if e.Kind == wire.Proof {
		return m.Live(e.Suspends.Op)
	}
	return !slices.ContainsFunc(e.Uses, func(g wire.Ref) bool { return !m.upholds(g, e) })
}

// upholds is the protocol's upholds(g, op).
func (m *Model) upholds(g wire.Ref, e *entry) bool {
	if !m.Live(g.Op) {
		return false
	}
	kept := false
	for _, r := range m.ending(g) {
		if !r.kept[e] && !m.waitsFor(r, e) {
			return false
		}
		kept = kept || r.kept[e] && len(m.standing[g]) > 0
	}
	return kept || !m.suspended[suspension{g, e.Partition}]
}

// ending is the revocations that end a grant.
func (m *Model) ending(g wire.Ref) []*entry {
	return slices.Concat(m.standing[g], m.standing[m.Grant(g).Base])
}

// waitsFor reports whether a revocation has a mark that has not come, and that may turn out to keep e.
func (m *Model) waitsFor(r, e *entry) bool {
	return slices.ContainsFunc(r.Marks, func(mark wire.Mark) bool {
		return m.fitting(mark) == nil && mark.Partition == e.Partition && mark.Author == e.Author && mark.Seq >= e.Seq
	})
}

// fitting is the operation that fits a mark, or nil if the mark has not come.
func (m *Model) fitting(mark wire.Mark) *entry {
	if e := m.ops[mark.ID]; e != nil && e.Mark() == mark {
		return e
	}
	return nil
}

// GrantIsLive reports whether a grant is neither cancelled nor revoked.
func (m *Model) GrantIsLive(g wire.Ref) bool {
	return m.Live(g.Op) && len(m.ending(g)) == 0
}

// updateCut works out what a revocation keeps, with the marks that have come.
func (m *Model) updateCut(r *entry) {
	keep := func(last *entry) {
		for e := last; e != nil && !r.kept[e]; e = m.ops[e.Prev] {
			r.kept[e] = true
		}
	}
	for _, id := range r.Cut {
		keep(m.ops[id])
	}
	for _, mark := range r.Marks {
		keep(m.fitting(mark))
	}
}

// rejudge brings e's verdict up to date, and then all that depend on it.
func (m *Model) rejudge(e *entry) {
	if upheld := m.isUpheld(e); upheld != e.upheld {
		e.upheld = upheld
		m.updateHistory(e)
	}
	live := e.upheld && (e.Kind == wire.Proof || !m.isBarred(e))
	if live == e.live {
		return
	}
	e.live = live
	if live {
		m.alive++
		e.liveSince = len(m.ops)
		m.Revivals = append(m.Revivals, Revival{e.Op, e.liveSince})
	} else {
		m.alive--
	}
	if m.rejudged[e] {
		delete(m.rejudged, e)
	} else {
		m.rejudged[e] = true
	}
	for place := range e.Grants {
		m.rejudgeUsers(wire.Ref{Op: e.ID, Place: uint64(place)})
	}
	switch e.Kind {
	case wire.Revocation:
		m.rejudgeRevoked(e)
	case wire.Withdrawal:
		m.rejudgeRevoked(m.ops[e.Withdraws])
	}
}

func (m *Model) rejudgeUsers(g wire.Ref) {
	for _, user := range m.users[g] {
		m.rejudge(user)
	}
	m.rejudgeExposed(m.Grant(g).Key)
}

// rejudgeRevoked is called when a revocation has begun or ceased to stand, or when one of its marks has come.
func (m *Model) rejudgeRevoked(r *entry) {
	for _, g := range r.Revokes {
		m.standing[g] = slices.DeleteFunc(m.standing[g], func(other *entry) bool { return other == r })
		if m.Stands(r.ID) {
			m.standing[g] = append(m.standing[g], r)
		}
	}
	for _, g := range r.Revokes {
		m.rejudgeUsers(g)
		for _, other := range m.grantsTo[m.Grant(g).Key] {
			if m.Grant(other).Base == g {
				m.rejudgeUsers(other)
			}
		}
	}
	m.updateMarked(r)
}

func (m *Model) updateMarked(barrier *entry) {
	for _, mark := range barrier.Marks {
		if e := m.fitting(mark); e != nil {
			m.updateHistory(e)
		}
	}
}

func (m *Model) isWanted(e *entry) bool {
	return e.upheld || slices.ContainsFunc(m.markedBy[e.Mark()], func(barrier *entry) bool { return m.Stands(barrier.ID) })
}

// A membership says whether an operation is in a history, and how many of its children are.
type membership struct {
	in       bool
	children int
}

// updateHistory is called when e may have become wanted, or ceased to be.
func (m *Model) updateHistory(e *entry) {
	m.spread(e, false)
	m.spread(e, true)
}

// spread carries a change of e's membership down to its ancestors: in its own partition's history alone, or in any.
// The two differ for a cancelled operation in the root whose only wanted descendants are in a group.
func (m *Model) spread(e *entry, ownPartition bool) {
	of := func(e *entry) *membership {
		if ownPartition {
			return &e.ownHistory
		}
		return &e.anyHistory
	}
	for todo := []*entry{e}; len(todo) > 0; {
		e := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		in := of(e).children > 0 || m.isWanted(e)
		if ownPartition {
			m.setHead(e, in && of(e).children == 0)
		}
		if in == of(e).in {
			continue
		}
		of(e).in = in
		for _, id := range e.Parents {
			parent := m.ops[id]
			if ownPartition && parent.Partition != e.Partition {
				continue
			}
			if in {
				of(parent).children++
			} else {
				of(parent).children--
			}
			todo = append(todo, parent)
		}
	}
}

func (m *Model) setHead(e *entry, isHead bool) {
	if isHead {
		m.heads[e] = true
	} else {
		delete(m.heads, e)
	}
}
